# A change of a title's encryption made ready segments answer `wrong_key`

- **Found by** an independent tester (a model) of sources.
- **Symptom:** 422 for the old version of a title that was encrypted in place, and for 10 s for the new version of one that was
  decrypted.
- **Cause:** `CheckSealing` applied the last seen revision's encryption to every version.
- **Fix:** for an unsealed object of another version it reloads the status. If the title is still encrypted it answers 410,
  because the store could have forged that object.
- **Cost:** one look-up in the source for each such request.
- **Test:** `TestPlainVersionOfAnEncryptedTitleIsGoneOrCurrent` in e2e.
