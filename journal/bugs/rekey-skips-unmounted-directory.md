# `rekey` took a bare mount point for empty

- **Found by** an independent tester (a model) of sources.
- **Symptom:** `rekey` exited 0 while a disk of the archive was not mounted, and its titles were lost with the old key.
- **Cause:** commands skipped the test by which nodes recognize a mount point.
- **Fix:** the strict listing reports a directory that has never held a file, a link that it cannot follow, and an empty location.
  `rekey` also fails
  [any other empty directory](rekey-skips-copied-mount-point.md).
- **Cost:** a new, empty directory needs `--exclude`.
- **Test:** `TestDestructiveCommandsLoseNoTitleOrKey/rekey/unreadable/paths` in e2e.
