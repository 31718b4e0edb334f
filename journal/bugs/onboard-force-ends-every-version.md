# `onboard --force` ended the version of every title

- **Found by** an independent tester (a model) who followed the documented repair of one chunk.
- **Symptoms:** untouched titles got new versions, and so lost their index and their warm segments. The error for a changed ETag gave the same advice.
- **Cause:** `--force` rewrote each manifest. age encrypts with a new key each time, so every revision changed.
- **Fix:** the run compares the chunks that it has outlined with those of the existing manifest, and writes only if they differ. If only the recipients differ, it keeps the
  revision, as `rekey` does. A manifest with tags is compared by tags, so a run without `--portable` does not replace it. All checks of keys and ends still run.
- **Limits:** a manifest that `--identity` cannot open, or whose ETags have changed, cannot be compared, and is replaced. So is one that `--portable` converts:
  workers cache a manifest by its revision, so one revision must have one text.
- **Cost:** one read of each manifest of age chunks, which those of GCM chunks already had. A portable title costs its two requests for each chunk also without `--portable`.
- **Tests:** `TestForceKeepsTheVersionOfAnUnchangedTitle`.
