# The store at full size: the serial apply step

## Problem
The [bounded buffer](bounded-buffer.md) had been measured on at most four cores, at a fifth of the peak's rate. `scripts/measure-store.sh` fills five nodes with 3 million titles
and a billion packed segments, and publishes 25,000 digests and 10 MB of encoded segments a second. 50,000 viewers play 60 segments of uniformly random titles, so a pack has at most 60 digests.

The first run on 32 idle cores did not keep up: 23,000 publishes a second, with a p99 of 4.6 s, before any limit was reached. I had expected the cost of each pack in the tier to be the limit.
It was `Index.Apply`, which one goroutine runs: 5.6 s of CPU time in 8 s, of which 2.5 s were point reads of title records, pending packs and tombstones. 1.7 s went to `BeginPack`, although nothing should have moved.

## Changes
| Change | Cause | Gain alone |
|---|---|---|
| Before a batch is applied, up to eight goroutines read its likely keys | Serial point reads | Not measured alone |
| A watch time that committed after its timeout of 250 ms is not repeated | From the code: above that latency no attempt succeeds, so the backlog never drains. Titles then keep their old time, and `--cold-after` moves them in tiny packs | Not measured alone |
| Memtable of 64 MiB instead of 16 | Five nodes wrote 300 to 400 MB/s | `BenchmarkApply`, 4 million commits, one run each of 16, 32 and 64 MiB on a busy machine: 3.3, 2.3 and 1.7 GB written; 34, 28 and 29 µs of CPU time a commit |
| Block cache of 256 MiB instead of 32 | Most reads missed | Block reads took 2.3 s of 8 instead of 3.7, in one pair of overloaded runs. It did not end the overload |
| Concurrent checks of the marker share a request that starts after them | Eight requests for one object for each pack | Not measured alone. It also did not end the overload |

The generator changed too: its viewers now arrive over 20 s instead of 2. So the first run and the next are no clean comparison.

## Results
One run on a 32-core AMD EPYC VM, whose CPUs waited for the host 6% of the time. Five nodes, the tier (a directory) and the backup shared one ext4 disk.
The only non-default flag was `--capacity 20GB`. One title in 1,000 had a real pack, and the others only its record. A run was limited to 15 minutes, so the
load had two parts, of 610 and about 790 s, with a restart of all nodes between them. It predates the pacing of moves by the latency of commits.

| Measure | Required | Result |
|---|---|---|
| Index; memory (first part) | 25 GB; 2 GB | 3.9 GB; 1.71 GB |
| Unpacked entries (first part) | Flat | 9.5 to 10.0 million, over the 210 s after they reached the limit |
| Publish p99 (first part, no errors) | 0.5 s | **1.48 s.** Each 10 s before the first moves, with a restart and an absent node: 37 to 166 ms. With moves and that node's return: 61 to 2,620 ms |
| The same for each 10 s, with moves and an empty node | 0.5 s | **0.5 to 1.3 s for six minutes, then rising to 6.6 s, and to 12.6 s with a backup** |
| A restarted node is healthy | 30 s | 6.3 and 9.3 s |
| After an absence of 300 s | 300 s | 64 s |
| An empty node | 900 s | **Not healthy when the wait ended, after 600 s.** It finished 95 s into the next start, without load |
| Purge: without load; under load | 5 s | 2.7 s; **4.5, 6.4 and 11.6 s** |
| Purge after a restart; after the absence | 5 s | **5.3 and 6.1 s; 17.2 s** |
| Moves, in windows of 15 s, beside the repair of two empty nodes | 50,000 a second | 99,600 and 84,800, with about 50 MB/s. Alternately without the changes: 79,600 and 74,500 |
| Two nodes destroyed | Identical | All 44,908 samples, also after each window of moves |
| Restore of the online backup | Identical | **Not measured.** The run ended after 7.0 of 13.8 million objects, 109 s into the backup. `restore` refused it as incomplete |

A tenth of the size was not run. The first purge after the fill took 51 s, for the one scan of the filled shard files.

## Wrong guesses
- Moves were not the miss. The earlier 6,700 a second measured three cores. With the tiny packs of the overloaded first run, they reached 27,800.
- The first run without the changes had 28 failed publishes, whose errors were not kept. The generator then counted a packed winner as a failure, which may explain them.

## One node's index under the full load
The generator has 8,192 publishers, so it falls behind once the mean latency passes 0.33 s. The rise to 6.6 s therefore needs no stall, only a saturated `Apply`.
Five nodes on four cores saturate at 4,000 publishes a second, with a flat profile, and show nothing of that. A temporary benchmark instead drove one `Index` without consensus:
3 million titles, 10 million unpacked entries (2.2 GB), 25,000 commits a second, up to 40 concurrent moves, 4,096 repairs a second, and a purge 11 s after the last.

| Found | Change |
|---|---|
| `ReplacePlacement` read serially: 6.7 of 34 s of `Apply` | Its keys are prefetched, and all reads share iterators in key order. It takes 1.8 s |
| From the code: repairs fill the cache of totals every 35 s, which was then emptied, so all playing titles were read again | Two generations |
| Pebble took a title's keys for old versions of one key, and put half of all bytes into value blocks. Dense deletions and sampled reads start compactions of their own | All three are off |
| A purge's deletions descended in a sparse table, which overlapped up to 234 MB of the last level | During an erasure, new tables end at the title's bounds |
| A manual compaction starts only after all that are due, and the purge's own flush makes many due | An erasure has more slots |
| `BeginPack` and `CommitPack` scanned their title serially: 5 s | The scans are prefetched. `applyEntry` fell from 17.8 s at the start to 8.5 s |
| The script built with cgo. A release has the block cache in the Go heap, where garbage may double it | The collector is paced by the heap without the cache, and the script builds like a release |

Each row adds to the one above. Three runs of 50 s each, without their first 10 s, on four cores of a VM with a load average of 60 to 90. The first five rows alternated, and so did the last two.
Those two have no pacing. The tables of the last level were written before the changes.

| Version | Median, ms | Worst p99 of 10 s, ms | Cores | Written, MB/s | Purge, s | Memory, GiB |
|---|---|---|---|---|---|---|
| Before | 8, 10, 9 | 65, 102, 152 | 2.7 to 2.9 | 93 to 105 | 1.8 to 4.8 | 1.2 to 1.4 |
| Prefetched repairs, two generations | 14, 19, 7 | 207, 123, 56 | 2.8 to 3.0 | 74 to 90 | 2.9 to 7.6 | 1.3 |
| Pebble's options, tables that end at the title | 26, 12, 7 | 170, 130, 66 | 2.2 to 2.4 | 46 to 48 | 2.9 to 6.5 | 1.1 to 1.2 |
| Prefetched scans, four slots | 8, 7, 7 | 193, 149, 134 | 2.0 to 2.3 | 44 to 46 | 2.4 to 4.0 | 1.1 |
| Paced collector | 8, 8, 8 | 205, 264, 141 | 2.2 to 2.3 | 44 to 46 | 2.9 to 4.2 | 0.7 to 0.8 |
| **Slots for half of the cores, at most four** | 8, 9, 7 | 54, 146, 69 | 2.0 to 2.4 | 45 to 52 | 2.3 to 6.3 | 1.1 to 1.2 |
| Not adopted: tables of 4 MB, no compaction of two levels at once | 14, 8, 7 | 166, 143, 31 | 2.0 to 2.4 | 43 to 46 | 1.8 to 3.4 | 1.0 to 1.2 |

The clear gains are half of the written bytes, 60% of the compactions' CPU time, and a third of the memory, for which the collector takes 0.2 cores instead of 0.05.
**Latencies and purges differ by less than the noise.** I expected more, but on four cores a parallel read waits for the cores that the compactions use.
At 40,000 commits a second, without purges or pacing, the medians were 49, 302 and 486 ms before, 61, 33 and 3,963 ms with the prefetched repairs alone, and 84, 40 and 125 ms with all changes.
Small tables were not adopted, because an index above 4 GB would exceed the 1,000 open tables, and these runs did not rewrite enough of the last level to show that cost.

Not measured: 1,024 concurrent repairs instead of 512, which reached the minimum rate only below 125 ms each; and Pebble's three options apart.

### Why the changes are safe
- No command, key or value changes. Pebble's options only decide where tables end and when they are rewritten. An erasure still ends only when a count finds no entry of the title.
- A prefetch reads the database before the batch's first write, and nothing else writes those keys. Each write removes its key and its title's scan, and the read then goes through the batch.
  A failed read fails `Apply`, as before. Generations of totals change only between batches, and a title has one object in both.
- `TestResultsAndKeysDoNotDependOnBatchesOrCaches` requires the same results and keys for any division of the log. It reports each of four planted bugs in the invalidation within 15 cases.
- Three processes moved and merged for 75 s under kills, pauses, emptied disks and purges. Their indexes then had equal checksums, and `verify` and a restore found no loss.
  `check-backup` named a title without any one of its seven packs or its current list, with a truncated pack, and with a corrupt list.

## Results after those changes
One run of 74a6a5a5 on a 32-core AMD EPYC VM, set up as before, but built like a release. It has the pacing of moves, and lacks the limit of a purge to half of the cores.
The host withheld at most 40 s of CPU time in any part, against 6% before, so the run does not isolate the changes. The load ran in three parts, of 610, 328 and 176 s, without errors.

| Measure | Required | Before | 3 million titles | A tenth, 200 s |
|---|---|---|---|---|
| Publishes a second | 25,000 | | **24,561, 24,169 and 23,429**, arrivals included | 23,625 |
| Index; memory | 25 GB; 2 GB | 3.9; 1.71 | 3.46; 1.14 | 0.33; 0.86 |
| Unpacked entries, millions | Flat | | 9.5 to 9.95 | 0.95 |
| Publish p99 with restarts, an absence and moves | 0.5 s | 1.48 | 0.18 | |
| The same with an empty node; with a backup | 0.5 s | up to 6.6; 12.6 | **0.70; 0.72** | 0.13 |
| A restarted node; after 300 s of absence; an empty one | 30; 300; 900 s | 9.3; 64; over 600 | 5.6 and 6.8; 44; 276 | 2.3; not run; 19 |
| Purges under load | 5 s | 4.5 to 17.2 | 2.4, 2.9, 3.3, 3.7, 4.2, **6.2, 6.3** | 1.8, 2.1, 2.8 |
| Restore of the online backup | Identical | Not measured | All 33,484 samples | |

The backup took 145 s and the restore 200 s. The loss of two nodes and the rate of moves were not repeated.

## What stands in the way
- **Inserts into the memtable** are half of the serial time, at about 4 µs for each random key. A commit makes two: its entry and its title's totals.
  Totals beside the title's entries would share one search, and save a read. Writing them later is unsafe, because Pebble chooses when to flush.
- **A purge** still waits for due compactions that hold its tables. Only a key for each title removes the chain.
