# Slow commits and "too few shards" after a zone returned

In the first peak with 50,000 viewers (nine store nodes, 11,500 commits a second), three store nodes were cut off for 60 s.
After their return the median proposal rose from below 32 ms to below 256 ms, and then 512 ms. Four moves to the cold tier
logged "too few shards are left".

## The four failed moves

The first guess was a recode that freed the shards under a move. But a move already followed recodes, and replaced shards
are freed only after the upload timeout. Packed shards are freed at once, and two of the four errors, on different
nodes, named one title. Nodes derive the owner of a title from their own views, so two can move it, and the loser finds
the shards freed. `TestMoveThatLosesToAnotherOwnerIsNoFailure` reproduces the failed move, and reads every segment afterwards.
The peak's disks were gone, so its four keys were not read. Its audit of 98,878 segments found no violation.

| Reader of a stale entry | Before | Now |
|---|---|---|
| Move | An error if the entry was packed, or if its own index lagged | A read barrier; no error if the entry is packed or purged |
| Repair | Reported destroyed entries until its next pass if its own index lagged (from the code, not reproduced) | A read barrier |
| `Client.Read` | The right bytes, but `ErrDestroyed` if the refresh timed out, which jobs and block digests treat as absent | `ErrDestroyed` only after a lookup has returned the same revision |
| Backup, `verify` | Confirm the entry with a barrier | Unchanged |
| Merge | Reads no shards and deletes no pack | Unchanged |

## What delayed the commits

The return looked like the cause. But the slowest phase, 60 to 75 s after it, had no snapshot, no audit and only 288 recodes.
The moves had begun just before the return, and the S3 server's machine was 78% busy in that phase for 20 MB/s of packs, so
the packs were small. With 3.6 million entries the limit of 10 million was not reached, which leaves disk use as their trigger.

Time of `Index.Apply`, which is serial on every node, in µs (3 million values in 150,000 titles, a cache of 32 MiB as in
the peak, three rounds on three cores of a loaded machine):

| Command | Rounds |
|---|---|
| Commit | 23, 18, 15 |
| Commit during an audit's scan | 22, 32, 26 |
| Commit during a plan's scan | 25, 32, 20 |
| Watch time | 61, 51, 32 |
| Begin and commit of a pack of 20 values | 639, 368, 387 |

Each node ran up to 64 such packs at once, which on nine nodes is 210 to 370 ms of serial work ahead of a commit. Grants pace
bytes, and these packs have almost none.

`moveThrottle` lowers a node's packs from 64 to as few as 4 while a majority reports a proposal or a write older than 50 ms. It
does not apply once a node is nearly full, or the entries are 5% above their limit: late moves would then cost more than slow commits.

Five nodes in one process on the same three cores moved 3,600 titles of 20 values to a directory, while a client published a value
every 5 ms or so. Runs alternated. Without moves the median was 2 to 14 ms.

| Index | Throttle | Median publish, ms | p99, ms | Time of the moves, s |
|---|---|---|---|---|
| As in the peak | No | 411, 351, 409, 325 | 1143, 1146, 694, 757 | 12.5, 10.4, 11.6, 9.3 |
| As in the peak | Yes | 69, 70, 60, 69 | 645, 657, 423, 391 | 14.3, 15.9, 8.7, 7.3 |
| Parallel reads, larger cache | No | 140, 225, 113 | 355, 526, 322 | 7.1, 9.8, 6.3 |
| Parallel reads, larger cache | Yes | 58, 63, 64 | 230, 375, 211 | 12.6, 12.1, 5.7 |

These nodes compete for cores, and the peak's did not. The throttle has not run on separate machines.

## What remains

- The leader's machine lost 22% and then 33% of its time to the hypervisor, against 2% for the leader of the steady phase.
  That share of the delay is unknown. The next run should record a histogram of the time of `Apply`, and a profile after the return.
- During a shortage each node commits the watch time of all its subscribed titles up to every 10 s. At 50,000 titles that would be
  16 to 30% of the serial path. Skipping titles with a recent time is the next step.
- The log keeps 64 to 128 MiB, which at this rate was less than 60 s. The three nodes needed 17 to 30 s for a snapshot and the log, and
  then audited their whole index. Keeping the log for some minutes while a member is absent would avoid both.
