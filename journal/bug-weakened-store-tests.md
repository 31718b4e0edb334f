# Store tests that were weakened after they failed

**Found by** a review (by a model) of the git history. All figures are from virtual time, on a loaded machine.

| Strict form | Result |
|---|---|
| A paused follower delays a publish by under 800 ms (6b9d517 allowed 1 s) | Restored. 44 of 44 runs passed, with maxima of 520 to 730 ms. Which later change fixed it was not determined |
| Moves keep their order on three nodes (8cbf0b6) | Restored, and the system is fixed: bug-moves-out-of-order-on-several-nodes.md |
| Under saturating reads, a publish takes under 800 ms while the leader and a follower die (6b9d517 allowed 1.3 s) | **Open:** 930 ms in one of two runs with limited links. Both runs with limited processors passed. TestReadsAndRepairsCauseNoLatePublish reports it |
| Recovery within 10 s at 30% load (21fb6a6) | **Open.** TestSaturatedStoreRecoversAtNormalLoad, two runs each: passed twice after a restart of all workers, once with limited processors, and never after four dead nodes (1.6 and 1.8 s instead of 250 ms) |
| Goodput of 85% over 5 s (3ddf78f measured 15 s) | The test now checks both. The 5 s form passed, but is only reported: its 50 commits vary by as much as the margin |

**The publish under reads.** A publish takes 290 ms there, because each of its messages waits behind the reads. One that is nearly complete when the nodes
die is repeated with a lower k, together with all others, and the election takes 290 ms on the same links. A fix needs shorter read queues, which
costs read throughput, or a commit of the surviving shards, which would tolerate fewer faults. Neither was tried.

**The recovery.** After four dead nodes, the workers hold 8.4 s of the store's capacity. With 3 s of new work that needs 11.4 s at the roofline, so only
dropping encoded segments could meet the limit. That was not tried.

**The margin of TestSaturatedProcessors.** Its roofline counts only shard bytes. In one run of 5 s the leader's queue was never idle: shards took 86.5%, 27,000
packets 8.1%, and other bytes, mostly Raft's entries for eight followers, 5.5%. So the limit of 85% is 98% of what this design can reach, and 19 commits of 1,081
decide the test. Four runs gave 85.4 to 86.5%. The limit is unchanged. More margin needs a leader that takes fewer shards than its followers.

The README lists the three strict forms that only report as known issues.
