# `warm` gave up on `busy`, and exited 0 with half of a replaced title missing

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** during a worker outage of 20 s, `warm` of an unprobed title exited 1. For a title that was replaced by a longer one, it
  exited 0 with 10 of 20 segments missing.
- **Cause:** only statements were retried, not look-ups, and a session kept the planned range whatever version the gateway reported.
- **Fix:** all requests share one retry policy: `busy` is retried without a limit, as an encode is awaited, and other temporary errors for a
  minute. A title whose version changes is planned again.
- **Cost:** without workers, `warm` of an unprobed title waits, and prints the cause every 10 s.
- **Test:** `TestPlanWaitsForAProbeWhileTheClusterIsBusy` and `TestReplacedTitleIsPlannedAgain` in internal/warm.
  Since `warm` is a [job](../jobs.md), they are `TestJobRetriesABusyClusterWithoutALimitAndOtherFailuresForAMinute` and
  `TestWarmJobEncodesTheWholeReplacementOfItsTitle` in internal/gateway/httpapi.
  The reproduction's 160x90 title has only its original in the default playlist, so `warm` now encodes nothing for it and the script reports 10 of 10 segments
  missing. With `--renditions all` it passes: 0 of 20.
