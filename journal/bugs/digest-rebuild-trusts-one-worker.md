# One worker's damaged copy made digest-only segments answer 422

Found by an independent tester (a model) of the encoder. The intact worker was never asked.

**Cause.** Only the gateway compared the digest, after it had accepted the answer, so a mismatch was no failure of that worker.

**Fix.** The worker compares each rebuild with its record, and fails with `source_unavailable`. The gateway then asks up to three
workers, and reports the fault. Its own comparison also answers 502 now, as docs/originals.md says. A mismatch supersedes the
version only if a review has skipped that record.

**Cost.** One store read for each rebuild. Not measured.

**Test.** `TestRebuildFromADamagedCopyIsAFailureOfTheWorker`. The gateway's test of a mismatch expected 422, and now expects 502.
