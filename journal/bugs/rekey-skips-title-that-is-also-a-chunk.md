# `rekey` skipped listed titles that a manifest names as chunks

- **Found by** an independent tester (a model) of the fixes to the source commands.
- **Symptom:** exit 0, and both age files gave `wrong_key` as titles.
- **Cause:** a regression: every chunk of a manifest was exempt.
- **Fix:** a chunk outside its chunk directory is exempt only if nodes do not list it. The error warns against sealing it in
  place.
- **Cost:** such files need `--exclude`.
- **Test:** `TestDestructiveCommandsLoseNoTitleOrKey/rekey/unreadable/listed_chunk` in e2e.
