# Status reported healthy workers as faulty after an S3 outage

- **Found by** an independent tester (a model) of the core, as a lead.
- **Symptom:** after 15 s of 503 for all nodes, with 12 seeking viewers, each of three workers had the fault "fails where other workers succeed".
  Health was still `degraded` after 30 s.
- **Cause:** a retry that succeeded because the outage had ended counted against the workers of the earlier attempts.
- **Fix:** status omits a fault of `source_unavailable` if the worker of the retry had that error within the last minute too. The same run was `healthy` after 16 s.
- **Cost:** while one title is unavailable to all workers, status reports that title, but may omit a worker that cannot read any. The quarantine is unchanged,
  so that it still takes such a worker out. A retry on a worker that tried nothing during the outage still counts.
- **Test:** `TestStatusReportsOnlyAWorkersOwnSourceFailures`.
