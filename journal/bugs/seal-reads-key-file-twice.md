# `seal -i <(...)` failed

- **Found by** an independent tester (a model) of the operator's tools, as a regression since 97a6821.
- **Symptom:** with the key in a pipe, `seal` found no key.
- **Cause:** each check read the key files again.
- **Fix:** `seal`, `manifest`, `onboard` and `rekey` parse them once.
- **Cost:** none.
- **Test:** `TestSealReadsAKeyFromAPipe` in e2e.
