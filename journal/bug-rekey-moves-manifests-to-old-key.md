# One title under an unpromoted key disabled the check of `rekey`

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** 97a6821 or `age-keygen` had appended the new key, nobody had promoted it, and one title was sealed to it. `rekey` moved that
  title to the old key and exited with 0.
- **Cause:** one moved manifest counted as evidence that the first key was the new one.
- **Fix:** a key file that records no promotion passes only if no title was already under its first key.
- **Rejected:** refusing every such file. That stops the first `rekey` with a file that was ordered by hand, as `--help` describes.
- **Limit:** if every title is under the last key of such a file, keys and archive are exactly those of a rotation by hand, so `rekey` moves the titles to the first key,
  and prints it. `keygen --add` of this release marks its key, which prevents that.
- **Cost:** a file that was ordered by hand needs the line that the error quotes, once some title has the new key.
- **Test:** `TestRekeyFailsBeforeThePromotionOfAnUnmarkedKey` in e2e.
