# A gateway that was upgraded before the workers made the health `failing`

**Found by** an independent tester (a model) of operations.

**Symptom.** In 3 of 3 upgrades from 97a6821, status said `failing` while every segment was served. With one of two workers upgraded, it said
`degraded` and blamed the other worker.

**Cause.** A new gateway demands a review of probe revision 3. An older worker fails that claim with `internal`, which `recordFailure` counted as a failed encode.

**Fix.** The scheduler recognizes the older worker's message and treats it as `busy`. A busy review is no fault of a worker or of the cluster.

**Test.** `TestAReviewThatAnOlderWorkerRejectsIsNoFault`. It gives the dispatcher the older worker's error, and runs no earlier release.
