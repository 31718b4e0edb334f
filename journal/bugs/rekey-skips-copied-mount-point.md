# `rekey` passed a bare mount point that `cp -a` had made

- **Found by** an independent tester (a model) of the fixes to the source commands.
- **Symptom:** exit 0, and the disk's titles were lost with the old key.
- **Cause:** only a directory that was never modified counted as not mounted.
- **Fix:** `rekey` fails every empty directory.
- **Cost:** a directory that a takedown has emptied must be removed or excluded.
- **Test:** `TestDestructiveCommandsLoseNoTitleOrKey/rekey/unreadable/empty_directory` in e2e.
