# A released claim returned to the worker without S3

- **Found by** an independent tester (a model) of the core.
- **Symptom:** one of 3 workers lost S3, and 4 of 40 seeks in a 1080p title took 3.4 to 4.3 s.
- **Cause:** that worker deferred a claim of the stalled title and released it after 1 s. Its slot was free, so it got the claim again, and the hedge delay restarted.
- **Fix:** such a release counts as an overdue encode. All must work [avoids that worker](two-workers-without-s3-stall-seeks.md), also when it requests a claim.
  In two runs, the longest of 84 segments took 2.2 s.
- **Cost:** after one slow encode, a healthy worker's must work can preempt another's look-ahead until it finishes an encode.
- **Test:** `TestAMustClaimThatWasDeferredGoesToAnotherWorker`.
