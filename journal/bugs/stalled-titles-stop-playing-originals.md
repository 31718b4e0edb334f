# Stalled titles stopped viewers who played healthy originals

**Found by** an independent tester (a model), with an S3 server that answered no read of 80 of 85 playing titles.

**Symptom.** The other five viewers waited up to 32 s for a segment.

**Cause.** Each stalled call held one of the 32 permits for its worker, and retries queued ahead of healthy calls.
A worker's remux permits, its remux memory and its loads of blocks had the same fault.

**Fix.** All four use [`fairshare.Limiter`](../stalled-titles.md). The five viewers then waited under 0.1 s.

**Cost.** While titles stall, a worker's remuxes can reserve 2.25 times their memory budget, and its loads 1.75 times theirs.

**Tests.** `TestManyStalledTitlesLeaveCallsToOtherTitles`, `TestManyStalledTitlesLeaveRemuxesToOtherTitles`, `TestManyStalledContentsLeaveLoadsToOtherContent`,
`TestStalledKeysHoldABoundedWeightAndDelayNoOtherKey`, `TestASlowBackendKeepsItsThroughputAndItsBound`.
