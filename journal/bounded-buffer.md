# The store as a bounded buffer: values, totals, merges and frees by address

## Problem
Filled to 30 million entries and 3 million titles, the store of c36299b kept its commit rate, but the peak adds that many entries in ten minutes.

| Operation at c36299b | Cause | 30 million entries |
|---|---|---|
| Plan of a cold move | Each node scans every entry | 130 to 150 s |
| First purge after a start | Each node scans every shard file, at 30,000 records a second | Over 17 minutes |
| Retention, `purge --unwatched-for` | Every title's entries are listed | 22 s |
| Index | A digest of 49 bytes has f + 1 shards, and packs never merge | 2.9 GB, without a bound |

The four mechanisms below were designed together, because each changes what a purge must erase and what a backup references.

## 1. An object of up to 256 bytes lives in its entry
The coordinator puts the bytes into the `Commit`. The Raft log is as durable as f + 1 copies, so no shard, receipt or second sync is needed.
Receipts did one more job: the end of a series aborts them. Such a commit therefore carries its series. Values count as disk use of every node, or
capacity, retention and moves would not see a store that holds only digests.

The hard part is the takedown, because a value is now in the log's write-ahead files and tables, and in the index's tables.

| Option | Verdict |
|---|---|
| Wait for the ordinary compactions | No: the lowest level of a quiet range is never rewritten |
| Encrypt each title's values under a key that is a shard, and punch that | Constant time, but a first read needs the key, which must itself move, merge and survive restores. The ciphertext would remain |
| **Compact the log through the purge, and the title's range of the index** | Chosen. It also erases digests and provenance, which used to remain |

- The erasure ends only when a count of all versions of the title's keys finds no entry, and the replaced files are gone.
- Pebble reuses write-ahead files, whose tails keep old entries. An erasure suspends that and flushes until no old file is left.
- A `Commit` that arrives after the purge puts a value into the log again, so it advances the index through which the log is erased.
- The marker of a pending erasure is a key of the index, deleted locally after the compaction. So it travels with the table files of a snapshot.
- A node that is down during a purge needs a snapshot afterwards. Reachable nodes get 2 s to apply the purge first.

## 2. Totals and orders instead of scans
Each title version has a record of totals, by holders, k and size class. Those determine disk use before and after any recode, so plans, retention,
listings and the check of a drain need no entry. Five sets of titles are kept sorted by watch time: stored, unpacked, with unpacked segments, replaceable and
mergeable. All are derived: no outcome of a command depends on more than whether a title is empty, so nodes can migrate at different log positions.
The migration deletes partial results first and writes its marker last.

Moving by entry count from the start of the order does not work. At the peak every unpacked title is being watched, and its next commit returns it
to its old position, so the first titles would move again and again in tiny packs. The mover keeps a cursor instead, as a clock algorithm does.

## 3. A merge lists packs, and copies nothing
| Option | Cost | A backup with the live tier |
|---|---|---|
| Rewrite the packs, delete the old ones | Each byte is copied log n times | Loses data |
| The same, but delete after a delay | Also a second copy meanwhile | Valid only for that delay |
| The same, never delete | log n copies of 12 PB | Valid |
| **Upload a list of the pack records, and keep one record for it** | One small object; one more request for a first read | Valid, because nothing is deleted |

A title version with over three records gets a list, which absorbs the earlier list, so a read follows at most one. Old lists stay until the purge.

A merge removes the record by which a repeated `CommitPack` recognized itself. It would then abort the pack, and the nodes would delete the only
copy. So a commit that is neither pending nor recorded changes nothing once the title has merged, and a `BeginPack` from before the merge is refused.

## 4. Frees by address
Each unreferenced shard was either dropped by the index or never committed.

- **Dropped.** The index records the placement under the log index of its command, for 2 million log entries. A node follows these records with a cursor. A queue on
  each node would be smaller, but a snapshot skips the commands, and every file would need a scan after each longer absence. Packed and purged shards are
  punched at once. Replaced ones wait for an abort, because a late `ReplacePlacement` can name them again.
- **Never committed.** A node remembers each append until its commit. What remains is aborted after 30 s, or after 3 s if a purge waits.
- **Crashes.** Every 2 s a node syncs its holes and saves the cursor and, for each file, the offset of the first unresolved record. A start scans only from there.

All files are scanned only once after the upgrade, after a change of history, or if the cursor is older than the records. One file is scanned if it has returned, has
more blocks than were saved, or has a damaged header where a record is freed.

## Results
Five nodes and the load generator shared four cores of a busy 32-core VM. Objects have 81 bytes. Single runs, unless there are several figures.

| On one ext4 disk, without a cold tier | Before | After |
|---|---|---|
| Commits a second, saturated, alternating | 25,700, 19,300, 17,800 | 24,300, 23,100, 17,700 |
| Purge after a restart, 600,000 objects with shards | 15.2 s | 0.7 s; 22.7 s for the first after the upgrade |
| Migration of those entries | | Under 1.2 s, with the recovery |

I expected values to raise the commit rate. They do not: the shard writes were already batched, and each commit now also writes its title's totals.
The two were not measured apart. A value still saves the sync before its commit, and leaves nothing to repair, scrub or free.

For the next table a stand-in wrote one pack record of 333 segments for each title, without its object. Disks and the tier were directories in memory.
1,000 viewers published 5,000 digests a second for 80 s, with `--max-unpacked-entries 100000`, three purges and one killed node.

| | 0.3 million titles, 0.1 billion segments | 3 million, 1 billion |
|---|---|---|
| Index of one node, before and after | 59, 71 MB | 579, 594 MB |
| Unpacked entries, five samples | 84,000 to 100,000 | 65,000 to 100,000 |
| Highest sampled memory of a node | 272 MB | 309 MB |
| Publish p99: first 20 s; whole run | 33 ms; 183 ms | 55 ms; 462 ms |
| Purge: idle; under load; with a node restarting | 0.5; 2.5, 1.5; 2.7 s | 1.1; 4.1, 5.3; 6.3 s |

A purge takes 1 to 2 s of CPU time on each node, to rewrite about 128 MB of tables. The smaller index has fewer levels, and is itself only half
of that. Here five such compactions shared less than two idle cores. These purges predate the check that skips a title without entries in the tables.

At 3 million titles, moves alone took 1.44 million digests in 19 s, and 1.5 GB of 750 KB segments in 3.3 s. Both saturated the four cores, beside a scrub.

### Where a purge under load spends its time
A later trace had 1 million titles with a manifest each, 3,000 digests a second, and five nodes with the load on three cores. Six purges took 6.5 to 13.8 s, and one without load 2.2 s.
On node 1 the log was erased after 0.7 to 1.4 s, and nothing waited for shards, packs or the deletion of files. The rest was a chain of compactions: 15 to 35 MB from level 0, then about 35 MB into the last
level. The purge's flush starts two or three more for other key ranges. They ran at about 10 MB/s each, and at 35 MB/s alone during the fill, so the time is the wait for a core.
Ending the chain early gains nothing, because a title's manifest entry is in the last level. Only a key for each title removes these compactions.

The audit after a snapshot stays too. The commands that the snapshot skipped are the only evidence of which shards an old disk lacks, and the buffer bounds the scan.

## Planted bugs
| Bug | Reported by |
|---|---|
| `purge-keeps-values`, `purge-keeps-shards` | The chaos scenario `purge`, which searches every file of every node for the purged bytes |
| `merge-deletes-packs` | The chaos scenario `restore` with a cold tier: P1 |
| `erasure-before-flush` | A scripted simulation. Random schedules needed 178 seeds |
| `merge-forgets-commits`, `touch-keeps-old-order` | The simulation at seeds 12 and 5, and the index's property test |
| `free-without-abort` | The index's property test |
| `migration-keeps-partial-totals` | `TestMigrationOfFormat7SurvivesACrashAtEachWrite` |
| `progress-skips-uploads` | `TestPurgeErasesUncommittedShardsAlsoAfterARestart` |

## What failed
- The first `purge-keeps-values` skipped only the index's compaction, and chaos missed it: in a short run a value and its deletion meet in one memtable.
- A purge after a restart took 10 s, because the log was kept for that long after the last poll of a node that had already recovered.
- I expected smaller table files to make the erasure much cheaper. With 1.5 million titles, four erasures rewrote 76 to 140 MB by default, 59 to 152 MB with
  files of 2 MB, and 33 to 130 MB with 1 MB, where a commit cost 27 µs instead of 20. The default stays.
- The scan of the entries sought past each packed title, at 19 µs. The first audit of 3 million titles took 75 s, and a purge 11 s, probably because the scrub was scanning too.
  Stepping over the few pack records brought these to under 10 s and 2.2 s.

## Left open
- A purge of a directory reads a record for each title and lists the whole tier. That follows the titles, not the segments.
- An erasure's cost could be constant with a key for each title, as in the second option above.
- A digest in a pack costs its first reader one or two requests to the tier. Each node caches 128 MiB of tables, and nothing moves back.
