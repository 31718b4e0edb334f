# A store leader with a stalled disk and one cut link never handed over

- **Found by** an independent tester (a model). 97a6821 has it too.
- **Symptom:** the leader of three nodes was cut off from one follower, and its disk stalled. The two healthy followers committed nothing, and 8 of 8 seeks failed.
- **Cause:** a stall counted only once the commit index had passed the leader's log, which needs a majority without the leader.
- **Fix:** one follower that has passed the leader suffices after 0.5 s, or after four times the leader's previous write if that is longer. So disks that are all slow cause no series of handovers.
- **Result:** the longest of 8 seeks in the tester's script takes 0.9 s, and 0.5 s in its control.
- **A regression,** found by a tester (a model): with f nodes dead, each such stall caused an election, which waited for that disk.
  The leader now hands over early only if the other nodes that it or a peer reaches are a majority. It learns that from the store's heartbeats.
- **Cost:** peers of an earlier release do not report whom they reach, so beside them a leader with a cut link keeps the behaviour of 97a6821.
- **Tests:** `TestStalledLeaderThatReachesOneFollowerHandsOver`, `TestStalledLeaderWithADeadFollowerCausesNoElection`, `TestOnlyANodeThatNoPeerReachesIsDown`.
