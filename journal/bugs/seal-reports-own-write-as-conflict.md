# `seal` reported its own write as a conflict

- **Found by** an independent tester (a model) of the fixes to the source commands.
- **Symptom:** after a lost response from S3, exit 1 with "is not overwritten", although the age file was replaced.
- **Cause:** a regression of conditional writes: the repeated request failed its own condition, which only manifests recognized.
- **Fix:** after any failed commit in S3, the object's first 4 KiB are compared with those that were sent.
- **Cost:** one read after a failure.
- **Test:** `TestOwnWriteIsNoConflict` in internal/source/archive.
