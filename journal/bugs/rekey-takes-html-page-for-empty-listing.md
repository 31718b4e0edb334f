# `rekey` took an HTML page for an empty S3 listing

- **Found by** an independent tester (a model) of the fixes to the source commands.
- **Symptom:** a proxy's page with status 200 hid a directory, and `rekey` exited 0.
- **Cause:** any XML decodes as an empty listing.
- **Fix:** a directory that its parent has listed must have an entry: see [the mount
  point](rekey-skips-copied-mount-point.md).
- **Cost:** the same.
- **Test:** `TestDestructiveCommandsLoseNoTitleOrKey/rekey/unreadable/empty_directory` in e2e. The HTML page itself was tried by
  script only.
