# A slow or returning store node delayed commits

- **Found by** the peak, and traced by a model that read the code.
- **Symptom:** commits took up to 1 s after three nodes returned, also those of the other nodes. A leader with half of its CPU time stayed the leader.
- **Cause:** a node took commits and barriers however far its index was behind. Its catch-up queued 4 MiB in the leader's link, and cost the leader a search for each entry.
  Recodes then ran at the rate of urgent repairs. Only slow shards or late states replaced a leader.
- **Fix:** [clients avoid a node that lags](../store-lagging-nodes.md), a catch-up costs less, and recodes yield.
- **Open:** a new rule hands over from a leader that lacks CPU time, but it did not act at half of that time. On shared cores, a return still delays commits by up to 1.2 s.
- **Cost:** a follower receives at most 1 MiB in each round trip. A busy store takes up to eight times as long to recode after a fault.
- **Tests:** zone_return_test.go, leadership_test.go, `TestOnlyRecodesThatCanWaitYieldToSlowCommits`, storeclient/watcher_stream_test.go, and
  `TestScenarioReturningFollowerReportsItsLagUntilItHasCaughtUp` with the planted bug `lag-ignores-index`.
