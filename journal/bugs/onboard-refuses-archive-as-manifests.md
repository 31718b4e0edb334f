# `onboard archive --manifests archive/ --force` failed every title

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** it advised deleting the title's only manifest.
- **Cause:** the two locations were compared as strings.
- **Fix:** it uses `isSameLocation`, as `rekey` does.
- **Cost:** none.
- **Test:** `TestOnboardAcceptsAnotherSpellingOfTheArchiveAsManifests` in e2e.
