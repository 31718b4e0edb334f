# One title under an unpromoted key disabled the check of `rekey`

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** 97a6821 or `age-keygen` had appended the new key, nobody had promoted it, and one title was sealed to it. `rekey` moved that
  title to the old key and exited with 0.
- **Cause:** one moved manifest counted as evidence that the first key was the new one.
- **Fix:** `rekey` refuses a file of several keys that records no promotion, before it writes anything. `keygen --promote` has recorded it since f3079a9.
- **Failed attempt:** accepting such a file if no title was under its first key. With every title under the last key, `rekey` still moved them
  all to the old one and exited with 0. Those inputs are the same as in a rotation by hand, so only the record can tell the two apart.
- **Cost:** a file that was ordered by hand needs the line that the error quotes. `--identity NEW --identity OLD` needs none.
- **Test:** `TestRekeyFailsBeforeThePromotionOfAnUnmarkedKey` in e2e.
