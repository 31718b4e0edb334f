# A backlog of probes blocked itself for ever

- **Found by** an independent tester (a model), with a burst of 24 first plays while remuxes used 75 to 80% of one worker.
- **Symptom:** no later play of an unopened title started, for up to 45 s. Indexed titles started in 0.1 s.
- **Cause:** probes waited above a load of 85%, or of 70% once one had queued for 2 s. The waiting probes were that queue, and admission keeps
  remuxes at up to 85%, so the state had no exit. The gateway's direct probe could not end it, because workers refused that above 20%.
- **Fix:** one rule without state. A newcomer's probe waits while those in progress, at 15% of a slot each, need all that remuxes leave. Workers report
  at most 90%, so at least one runs. A probe that waits for a hung source stops counting after 1 s.
- **Deleted:** both thresholds, and the direct probe with its refusal. It existed so that a newcomer to an original would not wait behind encodes, and
  it duplicated the claim. A viewer's probe now takes no slot with any source, as it already did with a remote one.
- **Result:** the tester's script passes with its control, once each. At a load of 0.75 to 0.83, the burst of 24 drained in 10 s, and later plays started in 0.3 to 0.9 s.
- **Not chosen:** no rule at all. With five probes for each slot, [seeks took four times as long](../scans-and-index-claims.md#four-times-the-arrivals) in an overload.
- **Tests:** `TestABacklogOfProbesDrainsInOrderWithTheCPUTimeThatRemuxesLeave`, `TestAProbeWaitsNeitherForAStalledOneNorInASessionThatHasPlayed`,
  `TestAViewersProbeOfALocalSourceDoesNotWaitBehindLateEncodes`. They replace `TestNewcomersProbesWaitWhileRemuxesFillTheWorkers` and
  `TestProbeBypassesTheQueueOnlyUnderOverload`, which required the old rules.
