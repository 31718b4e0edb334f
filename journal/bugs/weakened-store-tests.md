# Store tests that were weakened after they failed

**Found by** a review (by a model) of the git history. All figures are from virtual time, on a loaded machine.

| Strict form | Result |
|---|---|
| A paused follower delays a publish by under 800 ms (6b9d517 allowed 1 s) | Restored. 44 of 44 runs passed, with maxima of 520 to 730 ms. Which later change fixed it was not determined |
| Moves keep their order on three nodes (8cbf0b6) | Restored, and the system is fixed: moves-out-of-order-on-several-nodes.md |
| Under saturating reads, a publish takes under 800 ms while the leader and a follower die (6b9d517 allowed 1.3 s) | Restored, and the system is fixed: commit-repeated-after-election.md |
| Goodput of 85% over 5 s (3ddf78f measured 15 s) | Restored beside the limit for 15 s, and the system is fixed: grants-in-different-orders.md |
| Recovery within 10 s at 30% load (21fb6a6) | **Open** after four dead nodes: TestSaturatedStoreRecoversAtNormalLoad passed 4 of 20 runs, and the others had publishes of 0.5 to 1.8 s instead of 250 ms. With limited processors it passed 6 of 6, and 1 of 2 earlier |

**The recovery.** After four dead nodes, the test's workers hold 8.4 s of the store's capacity, and add about 1 s as they become free. In two traces, the nodes took 0.5 s to rejoin,
the change of k cost about 0.3 s, and the store then ran at 96% of its roofline. The first trace's backlog ended after 10.3 s. A common order of grants was tried, and is in the 20 runs.
Even a change of k without cost would leave 10.1 s, so a fix needs a faster rejoin, or workers that hold less. Real workers and schedulers
[now slow down after 1 s](store-overload-stops-all-claims.md), but the test's model of a worker does not. The test is unchanged.

**The margin of TestSaturatedProcessors.** Its roofline counts only shard bytes. In one run of 5 s the leader's queue was never idle: shards took 86.5%, 27,000
packets 8.1%, and other bytes, mostly Raft's entries for eight followers, 5.5%. So the limit of 85% is 98% of what this design can reach, and 19 commits of 1,081
decide the test. Four runs gave 85.4 to 86.5%. The limit is unchanged. More margin needs a leader that takes fewer shards than its followers.

**Why it can fail on a busy machine.** The simulated processor charges 15 µs for each write to a connection, and real threads decide how many messages share a write. So the result is not
independent of the machine, as the other virtual-time results are. Three runs each, on four busy cores:

| Threads | Packets at the leader in 5 s | Goodput |
|---|---|---|
| 1 | 24,700 to 25,100 | 86.4 to 86.9% |
| 3, as in the test | 26,000 to 26,200 | 85.2 to 86.2% |
| 3, with the consensus messages of one event sent together (not kept) | 25,900 to 26,200 | 85.7 to 86.1% |

The packets cost 0.4 points, and the unseeded arrivals about as much, of a margin of one point. The test is unchanged.
