# Requests for unknown titles queued background work without bound

- **Found by** an independent tester (a model) of the fix in wrong-version-in-source-outage.md, which caused it.
- **Symptom:** each unknown ID queued a listing in the store for up to 10 s. The record of a real deletion waited behind them, and timed out.
- **Cause:** a semaphore limited the running listings, but not the waiting ones. Background calls of the source queued in the same way.
- **Fix:** a gateway audits at most 20 missing titles a second, in bursts of 100, apart from those whose deletion it saw itself. A skipped
  audit is repeated by the next request. No background call of the source starts while 512 are in progress.
- **Cost:** during such a flood, the deletion of a title that the gateway never saw can stay unrecorded. That gateway still refuses it.
- **Test:** `TestUnknownTitlesNeitherQueueAuditsNorDisplaceThatOfADeletion` and `TestPollerQueuesNoBackgroundLoadBehindOthers`.
