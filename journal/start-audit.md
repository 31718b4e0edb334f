# A start audits only what changed, and repairs use the spare capacity

## Problem
Every start compared the whole index with the shard files before the node was healthy: 26 s for 30 million entries, and 16 s for 3 million titles with only packed segments.
Repair charged 16 KiB for each entry against 64 MiB/s, which is 4,096 entries a second on an idle store.

## The audit
| Option | Verdict |
|---|---|
| A marker of a clean shutdown | Fails after a crash, and an old disk has one too |
| The highest referenced offset of each file, in the index | Stateless, and survives a snapshot. But each commit would update a record for each holder, and files need reference counts |
| Trust the commits that the index on the disk holds | Misses a file that was created after the last record, and deleted while the node was down |
| **A local record of file sizes at a log index, then the log, then each applied change** | Chosen |

The record is written every 2 s while no repair is due. The node appends the ID of each file that it deletes, or a busy store would always lack one.
A missing file, a compacted log, a snapshot, or another membership, epoch or history means a full audit, as before.

A wrong guess: an atomic rename seemed enough. The chaos runs' disk dropped it at every power loss, so the planted bug stayed hidden behind a full audit. The directory is now synced.

| Three nodes, 3 million titles, one core for the node | Healthy after | Entries scanned |
|---|---|---|
| Idle restart | 0.8 s | 0 |
| SIGKILL and 5 s of absence, at 15,000 digests/s | 10.5 s, all of it log replay | 0 |
| After a snapshot | 19 to 23 s more | 5 million |

| Planted bug | Reported by |
|---|---|
| `start-trusts-old-disk`: applied changes are not compared with the files | `TestStartScansTheIndexOnlyWithoutEvidence`, and the chaos scenario `rejoin` in 2 of 2 runs, as destroyed segments |
| `start-skips-logged-commits` | The same test |

The other chaos scenarios cannot see either, because they wait for a scrub after each start. The consensus simulation has no shard files.

## The rate
The old rates are now the lowest. They grow by a tenth in each 0.1 s, up to 16 times, while no node has a write, proposal or grant older than 50 ms and a tenth
of the node's cores is idle. Otherwise they halve. Without the second condition, `playhead up` would repair on its workers' cores. A rate that the operator sets stays fixed.
Up to 512 repairs run at once, where 64 did.

| An empty node of three, idle, in memory, all on four shared cores; three alternating runs | 64 MiB/s | Spare capacity |
|---|---|---|
| 1,500 objects of 750 KB | 17.3 s each | 5.2, 5.2, 7.1 s (with a fifth of the cores idle) |
| 60,000 objects of 1 KB, with a fifth of the cores idle | 16.0, 17.9, 20.1 s | 13.7, 18.2, 17.6 s |
| The same with a tenth | 15.9, 18.9, 19.9 s | 9.8, 12.1, 13.0 s |

Small objects are limited by those cores: a fixed 1 GiB/s restored 13,500 a second. The lowest rate already takes three quarters of them, since each repair then has a commit of its own.
