# A gateway that is upgraded before the workers makes the health `failing`

**Open.** Found by an independent tester (a model) of operations.

**Symptom.** In 3 of 3 upgrades from 97a6821, status said `failing` while every segment was served. With one of two workers upgraded, it said
`degraded` and blamed the other worker. With the workers upgraded first, it said `healthy`.

**Cause.** A new gateway demands a review of probe revision 3. An older worker fails that claim with `internal`, which `recordFailure` counts as a failed encode.

**No fix was attempted.** The changelog gives the order: workers before gateways. A fix would give reviews only to workers that have their revision.

**Test.** `TestAReviewThatAnOlderWorkerRejectsIsNoFault` is expected to fail. It gives the dispatcher the older worker's error, and runs no earlier release.
