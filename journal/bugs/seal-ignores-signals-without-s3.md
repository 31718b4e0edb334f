# `seal` ignored SIGINT and SIGTERM while S3 was unreachable

- **Found by** an independent tester (a model) of the operator's tools. It was a regression since 97a6821.
- **Symptom:** a chunked `seal` still ran 120 s after the first signal.
- **Cause:** the deletion of its unused chunks had no timeout.
- **Fix:** after a signal, each deletion may take 5 s. The error names a chunk that remains.
- **Cost:** none without a signal.
- **Test:** `TestInterruptedCleanupContinuesOnlyWhileTheStoreResponds`.
