# Open: a store leader that cannot receive delays publishes by up to 1.1 s

- **Found by** the developers (models), in the consensus simulation, where commits stop for up to 1.56 s.
- **Symptom:** with nine whole nodes in virtual time at 30% load, the slowest publish of 12 runs took 0.73 to 1.07 s, and over 0.8 s in 10. A seek at the p99 would then be late.
- **Cause:** the leader's heartbeats still arrive, so followers wait until it steps down. Raft checks its quorum every 0.5 s, so that takes 0.5 to 1 s.
- **Attempt, not kept:** followers dropped the messages of a leader that the majority had left out, and that did not answer them. 20 runs gave 0.72 to 0.99 s, and 0.8 s or more in 12.
  A node counts as silent only after 0.4 s, and a shorter timeout [left out live nodes](../store-slow-nodes.md).
- **Second attempt, not kept:** the leader stepped down exactly 0.5 s after it last heard a majority. 15 runs gave 0.74 to 0.99 s, and 0.8 s or more in 11.
  Without it they gave 0.74 to 1.10 s, and 12. It would also cause more elections on a congested inbound link.
- **Test:** `TestLeaderThatCannotReceiveCausesNoLatePublish`, an expected failure.
