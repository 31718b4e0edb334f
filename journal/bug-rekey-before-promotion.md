# `rekey` exited 0 if `keygen --promote` was forgotten

- **Found by** an independent tester (a model) of the fixes to the source commands, as a lead.
- **Symptom:** every manifest was skipped, because the old key was still the first.
- **Cause:** nothing in a key file showed a pending rotation.
- **Fix:** `keygen --add` writes a comment that `--promote` removes, and `rekey` refuses a file with it.
- **Cost:** a file that is reordered by hand needs that line removed. Keys that an earlier release added have no such comment.
- **Test:** `TestDestructiveCommandsLoseNoTitleOrKey/rekey/interrupted/rotation` in e2e.
