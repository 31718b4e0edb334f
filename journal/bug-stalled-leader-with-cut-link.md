# A store leader with a stalled disk and one cut link never handed over

- **Found by** an independent tester (a model). 97a6821 has it too.
- **Symptom:** the leader of three nodes was cut off from one follower, and its disk stalled. The two healthy followers committed nothing, and 8 of 8 seeks failed.
- **Cause:** a stall counted only once the commit index had passed the leader's log, which needs a majority without the leader.
- **Fix:** one follower that has passed the leader suffices after 0.5 s, or after four times the leader's previous write if that is longer. So disks that are all slow cause no series of handovers.
- **Result:** the longest of 8 seeks in the tester's script takes 0.9 s, and 0.5 s in its control.
- **Cost:** with f nodes dead, a stall of the leader of over 0.5 s now causes an election, which waits for that disk.
- **Test:** `TestStalledLeaderThatReachesOneFollowerHandsOver`.
