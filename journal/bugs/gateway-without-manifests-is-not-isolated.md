# A gateway that had lost `--manifests` was never isolated

- **Found by** an independent tester (a model) of the core.
- **Symptom:** with that directory unmounted, new titles answered 502 without `isolated`, while another gateway opened them.
- **Cause:** the test of the source looked up a name for which the manifests are not consulted.
- **Fix:** that name ends in `.playhead`, and the error names the flag. The response was `isolated` 17 s after the unmount.
- **Cost:** one more look-up every 5 s.
- **Regression,** found by a tester (a model): a directory that had no manifest yet made the status `degraded`. A failure now counts only after the
  gateway has read the manifests once. It also counts if the store's [log of mounts](unmounted-disk-counts-as-deletion.md) has that
  directory, which covers a gateway that starts without the mount, once any gateway has opened a title from it.
- **Tests:** `TestUnmountedManifestsMakeTheSourceUnreadable`, and `TestGatewayThatStartsWithoutARecordedMountReportsIt` in e2e.
