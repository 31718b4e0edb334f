# A missing bucket counted as the deletion of every title

- **Found by** an independent tester (a model) of sources.
- **Symptom:** ready segments answered 404, and the status stayed healthy.
- **Cause:** the response to HEAD has no body, so every 404 read as `NoSuchKey`.
- **Fix:** `Stat` confirms a 404 with a GET of one byte. Title lists look for manifests with that GET alone.
- **Cost:** a second request for each missing object.
- **Test:** `TestMissingBucketIsNotAMissingObject` in internal/source/objectstore.
