# `rekey` and `onboard` failed if `--manifests` was within the source

- **Found by** an independent tester (a model) of the fixes to the source commands.
- **Symptom:** both exited 1 on an intact archive.
- **Cause:** a regression: the walk of the source entered that tree.
- **Fix:** it is excluded from that walk.
- **Cost:** none.
- **Test:** `TestDestructiveCommandsLoseNoTitleOrKey/rekey/unreadable/nested_manifests` in e2e.
