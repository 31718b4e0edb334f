# `seal` without `--force` replaced a title that appeared while it ran

- **Found by** an independent tester (a model) of sources.
- **Symptom:** the slower of two runs exited 0, and overwrote the completed title.
- **Cause:** existence was tested only at the start.
- **Fix:** `Store.Replace` commits only over the revision that was read: with `If-Match` or `If-None-Match` in S3, and under
  `flock` in a directory.
- **Cost:** one more HEAD in S3.
- **Test:** `TestDestructiveCommandsLoseNoTitleOrKey/seal/concurrent/creation` in e2e.
