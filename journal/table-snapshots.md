# Snapshots as table files

## Problem
With 30 million entries, a node that was absent for 10 s copied the whole index at 100 MB/s. With a slow disk it then copied it again, for ever. Three causes:

1. The source iterated records, and the receiver inserted and compacted them.
2. Any interruption started over.
3. The log was compacted under the receiver. Peers deferred that for 4 GiB at most, and only while it polled. But the snapshot already holds the
   receiver's barrier, so it stopped polling and voted as soon as it had installed it, minutes behind the leader.

The first two were known. The third showed only in the code: raising the 4 GiB alone would have changed nothing.

## Options
| Question | Options | Choice |
|---|---|---|
| Unit | New tables of key ranges, or the existing tables as hard links | Hard links. New tables cost the source an iteration, and resume only while it holds one view |
| Identity of a received file | A hash; an ID of the source's process; name, size and modification time | The last, for each source. A hash reads both disks again, and an ID ends with a restart. Names alone return on an old disk, and the manifest grows under one name |
| During an interruption | Keep the checkpoint and the log; or open a new checkpoint | A new one. The receiver keeps the tables that are still in it, so a dead node holds nothing for over 10 s |
| Transport | A stream of its own, or the replica's messages | Messages, so that the simulation runs the same code. Four files at a time, with one chunk of 1 MiB each |
| Bound of the log | None while the receiver progresses; or 4 GiB plus the bytes that it has copied | The second. A receiver that copies slower than the log grows cannot catch up, and would fill its peers' disks |

The receiver verifies each table, since no read of records does so any more, and asks the source to verify a corrupt one. It prefers a follower as its source.
It votes only after a slice of the log has reached the source's commit index. The log also keeps 1/64 of the index's size, so a restart needs no snapshot at any size.

The simulation must not depend on pebble's background compactions, so there a flush runs them.

## Measurements
Three nodes in memory (tmpfs), with 3 million titles and a billion packed segments from a stand-in: an index of 1.0 to 1.3 GB. Four shared cores, single runs.

| | Result |
|---|---|
| Copy, idle | 1.3 GB in 2.7 s, 480 MB/s. The receiver spends half of its CPU time on writes, and half on verification |
| Log replay, idle | 545,000 commits in 6 s, with the start |
| Copy at 15,000 digests/s, with the receiver on one core | 190 MB/s |
| At that load, absent for 50 s; empty | Votes after 13 s and 8 s, with one snapshot each. Healthy after 36 s and 27 s, which is the audit |
| Receiver's peak memory | 357 MB |
| Publish p99 in the 10 s intervals of those recoveries | 128 to 437 ms. Two nodes and the load generator shared three cores |

An index of 25 GB was not measured. At these rates it takes 52 to 132 s, and the log that grows meanwhile at 25,000 commits/s another 20 to 50 s.

## Planted bugs
| Bug | The simulation reports |
|---|---|
| `resume-by-name`: an old manifest is kept | A table of the installed index is missing |
| `unsynced-snapshot-file` | A table of the installed index is empty |
| `retention-ignores-progress` | The first of 4 snapshots was obsolete on arrival |
| `vote-while-lagging` | A node votes 210 entries behind the leader |

The chaos scenario `rejoin` cuts the power of a node during its snapshots. The first two bugs are not planted there: a node would quarantine the index, and copy it again.
