# A leader whose index reads hung stopped all publishes

- **Found by** an independent tester (a model), on real processes whose `pread64` was delayed: every missing segment answered 503 for the 32 s observed.
- **Cause:** only a stalled log write made a leader hand over, and only a follower reported that its proposals were not applied. A leader that could sync but not
  apply kept getting the commits of clients, and after 16 MiB Raft dropped everybody's proposals.
- **Fix:** an apply job that takes 250 ms, and four times as long as the one before, is a stall. The leader then hands over to a node that has applied those entries, so nothing
  changes if all are equally slow. The stall counts in the vote on slow nodes, and after 5 s `status` names the disk.
- **Cost:** none measured. An election more when only the leader's index stalls.
- **Test:** `TestScenarioLeaderThatCannotApplyHandsOver`, the random fault "index stall", and the planted bug `leader-ignores-apply-stall`.
