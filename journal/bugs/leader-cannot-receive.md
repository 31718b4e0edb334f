# A store leader that could not receive delayed publishes by up to 1.1 s

- **Found by** the developers (models), in the consensus simulation, where commits stop for up to 1.56 s.
- **Symptom:** with nine whole nodes in virtual time at 30% load, the slowest publish of 12 runs took 0.73 to 1.07 s, and over 0.8 s in 10. A seek at the p99 would then be late.
- **Cause:** the leader's heartbeats still arrive, so followers wait until it steps down. Raft checks its quorum every 0.5 s, so that takes 0.5 to 1 s.
- **Attempt, not kept:** followers dropped the messages of a leader that the majority had left out, and that did not answer them. 20 runs gave 0.72 to 0.99 s, and 0.8 s or more in 12.
  A node counts as silent only after 0.4 s, and a shorter timeout [left out live nodes](../store-slow-nodes.md).
- **Second attempt, not kept:** the leader stepped down exactly 0.5 s after it last heard a majority. 15 runs gave 0.74 to 0.99 s, and 0.8 s or more in 11.
  Without it they gave 0.74 to 1.10 s, and 12. It would also cause more elections on a congested inbound link.
- **Fix:** the leader's messages carry the time for which it has heard no majority, and followers count that as its silence: in their election timer, and in their vote on slow nodes.
  Both attempts had missed the vote. The leader's states still arrive, so it was left out after 0.45 s instead of 0.31 s.

  | Change | Slowest publish of a run | Runs at 0.8 s or more |
  |---|---|---|
  | None | 0.78 to 1.12 s | 11 of 12 |
  | The election timer | 0.74 to 0.96 s | 10 of 12 |
  | Also the vote | 0.50 to 0.82 s | 1 of 12 |
  | Also pre-votes are granted against a leader that reports 0.2 s | 0.47 to 0.84 s | 1 of 50 |
  | Also the time counts from the first unanswered message | 0.46 to 0.76 s, as for a paused leader | 0 of 40 |

  In the consensus simulation, commits resume after 0.67 s instead of 0.97 s.
- **Test:** `TestLeaderThatCannotReceiveCausesNoLatePublish`.
