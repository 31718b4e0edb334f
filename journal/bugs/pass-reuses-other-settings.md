# A pass used a read that had other settings

- **Found by** a tester (a model), in two scripts.
- **Symptoms:** a viewer who opened MPEG-TS during its first pass got 410 at its end. After a repair, the new version had no aligned renditions, so its default playlist lacked the original.
- **Cause:** the pass cached one result. It compared a probe with the worker's settings against the viewer's version, and gave the successor a probe with the settings of the ended version.
  It also read the revision of the subtitle files again for the cached cues.
- **Fix:** the cached result includes its origin, and belongs to its settings. For others, the pass reads again. It does so before it ends the version, so that viewers wait for no pass.
- **Not chosen:** planning the tracks again from the cached facts saves the read, but each later check that needs the packets would silently be missing from that plan.
- **Cost:** a second read of the source in these two cases. The ended version serves for that much longer.
- **Tests:** `TestKnownLifecyclesKeepTheInvariants/viewer_during_the_first_pass` and `/successor_of_a_repaired_version`.
