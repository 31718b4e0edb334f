# Many stalled titles delay the others (open)

- **Found by** a developer (a model), with the chaos scenario `hung-source`.
- **Symptom:** with 24 requests for six titles of a hung disk, on three workers of one slot, the first segments of healthy titles took up to 5.9 to 9.2 s
  in 4 of 4 runs. Viewers who were already playing had no late wait. A tester (a model) kept six paused viewers on hung S3 titles:
  12 to 19 of 30 healthy seeks were late, some by over 25 s, in 3 of 4 runs.
- **Cause,** from reading the code: each worker learns of each stalled title by running one of its jobs, which holds the slot for 1 to 3 s.
  Meanwhile the other stalled requests become overdue, and so precede all healthy work.
- **Failed attempt:** a `minEvictionTime` of 1 s instead of 3 s shortened the test's delay only from 8 s to 6 s.
  Not tried: letting schedulers rank last the titles that have stalled on any worker.
- **Test:** `TestManyStalledTitlesDelayNoOtherTitle` in internal/worker/slots is expected to fail. It models one worker, without a scheduler.
