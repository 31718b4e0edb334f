# Viewers rebuffered on a saturated gateway (partly open)

- **Found by** `BenchmarkSaturation`, in [saturation](../saturation.md).
- **Symptom:** at three times a gateway's capacity, viewers rebuffered 2 to 10% of the time.
- **Causes,** from traces of the limiter: sessions grew by up to 5% a second between two peaks of the delay, also beyond the capacity. The sessions
  that were then suspended waited up to 30 s among the newcomers. The queue for turns had no order, so it delayed all recent sessions alike.
- **Fix:** newcomers follow the peak of the delay over several seconds. Suspended sessions retry within 2 s and precede newcomers. The oldest session gets the next turn.
- **Cost:** fewer viewers of a surge are served, and the queue can take longer to end.
- **Open:** the limit is still found by exceeding it, so a surge can suspend started sessions. Sessions that already waited do not precede a surge.
  No change was tried for the test's surge: its model shows no delay until more sessions have started than fit, and the delay then grows until some stop.
- **Tests:** `TestPeriodicDelaysStopTheGrowthWhileSessionsWait`, `TestLastingCPUDelaySuspendsTheLatestSessionsAndSpacesTheirRetries` and
  `TestTheOldestSessionGetsTheNextTurn`. `TestASurgeSuspendsNoStartedSession` is expected to fail.

Both cases ran at once on four cores of a machine at load 40 to 90, where the capacity varies. Each figure is one run. One more run of the
chosen variant gave no result, and its output was not kept.

| Cumulative | 1,000 cold viewers: rebuffering, % | Segments/s | 1,600 viewers of 5 titles: rebuffering, % | Segments/s | Afterwards |
|---|---|---|---|---|---|
| Before | 5.0 | 562 | 10.1 | 860 | 0.99 |
| Both orders | 0.7 | 457 | 8.5 | 639 | 0.94 |
| The peak of the delay | 0.02, 0 | 426, 453 | 1.9, 2.7 | 533, 661 | 0.83, 0.86 |
| **Suspension from a mean wait for a turn of 1 s, instead of 2 s (chosen)** | 0.7, 0 | 452, 488 | 0.7, 0 | 602, 812 | 0.86, 0.98 |
