# `onboard` overwrote a manifest that had just appeared

- **Found by** an independent tester (a model) of suspected bugs from reading the code.
- **Symptom:** a manifest that `seal` wrote during a slow `--key-command` was replaced, without `--force`.
- **Cause:** the write was unconditional, and long after the check.
- **Fix:** `Store.Replace` commits only over the revision that was read: with `If-Match` or `If-None-Match` in S3, and under
  `flock` in a directory. Such a title counts as skipped, or as failed with `--force`.
- **Cost:** one more HEAD for each directory with `--force`.
- **Test:** `TestDestructiveCommandsLoseNoTitleOrKey/onboard/concurrent/creation` in e2e.
