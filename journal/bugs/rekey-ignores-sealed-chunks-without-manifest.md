# `rekey` ignored chunks of `seal` whose manifest was elsewhere

- **Found by** an independent tester (a model) of the fixes to the source commands.
- **Symptom:** exit 0 without `--manifests`, and the title was lost with the old key.
- **Cause:** a regression: files named `playhead-*.age` were skipped unconditionally.
- **Fix:** without `--manifests`, a directory of them that belongs to no manifest fails the run.
- **Cost:** a second read of each sealed manifest.
- **Test:** `TestDestructiveCommandsLoseNoTitleOrKey/rekey/unreadable/moved_manifest` in e2e.
