# A changed AWS profile sent its new keys to the old endpoint

- **Found by** an independent tester (a model) of sources.
- **Symptom:** new titles gave 502.
- **Cause:** only the credentials were reloaded.
- **Fix:** the endpoint and the region are reloaded with them. The clients of an earlier endpoint get no credentials, and the next
  attempt builds new ones.
- **Cost:** one retry at a change.
- **Test:** `TestChangedProfileSendsEachKeyToItsOwnEndpoint` in internal/source/objectstore.
