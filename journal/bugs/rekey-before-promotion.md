# `rekey` exited 0 if `keygen --promote` was forgotten

- **Found by** an independent tester (a model) of the fixes to the source commands, as a lead.
- **Symptom:** every manifest was skipped, because the old key was still the first.
- **Cause:** nothing in a key file showed a pending rotation.
- **Fix:** `keygen --add` writes a comment that `--promote` removes, and `rekey` refuses a file with it.
- **Cost:** a file that is reordered by hand needs that line removed.
- **Fault of that fix,** found by an independent tester (a model): a key that 97a6821 added has no such comment, so `rekey` still exited 0. A file
  of several keys now also needs the comment that `--promote` writes after the last key. A file that was ordered by hand, or promoted
  by 3212737, needs that line appended; the error quotes it. Another tester (a model) found that both checks passed for a key from a pipe, which they
  read again. They now use the lines of the first read.
- **Test:** `TestDestructiveCommandsLoseNoTitleOrKey/rekey/interrupted/rotation` and `TestRekeyFailsBeforeThePromotionOfAnUnmarkedKey` in e2e.
