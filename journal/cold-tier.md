# The cold tier: packs, their index, and who may delete them

## Problem
800 workers publish about 300 MB/s, a store has at most 15 nodes, and P1 forbids eviction. 3 million one-hour titles in three
renditions with audio are 21.6 billion segments and 12 PB. At 100 bytes an entry, their index alone is 2.2 TB on every node.

All runs shared a 32-core VM with other work, at load averages of 17 to 100.

## Choices made by counting
The rejected options were not built.

| What the index keeps of a pack | Whole catalog | Requests for a seek |
|---|---|---|
| Each entry, with an offset instead of holders | About 1.5 TB | 1 |
| Digests and sizes in blocks of 64 | 0.8 TB | 1 |
| Sizes only, with each digest beside its bytes | 70 GB | 1, but the tier could change a segment unnoticed |
| **Key ranges and the digest of the pack's table** | 7.4 GB (74 bytes a pack, measured on 300 titles) | 2, then 1 |

Pack records sort after their title's entries, so one Bloom filter and one iterator serve both, and repair skips them with one seek.
Entries then lack their digest and provenance until a table is read. Only the comparison of source copies needs those in a listing.

**One title version a pack.** Mixed packs would always be large, but a purge would have to rewrite them. A viewer of 30 s leaves
11 MB, which is 27 uploads a second at 300 MB/s. A purge deletes a directory, and with it any orphan of that title.

**Store nodes read the tier.** Gateways could save a hop, but each would need credentials and the mount.

**An intent in the log, not a sweep by listing.** A sweep lists 100 million objects, and after a restore it deletes everything
that the backup does not know. With `BeginPack`, nothing is deleted that the index did not name.

**Shards are punched one by one.** A round of reclamation waits 3 s, aborts older uploads and scans whole files. A title's
segments are scattered, so 400 moved segments a second would scan up to 400,000 records a second, against a limit of 30,000. No
command can reference a packed key's shard again, so no abort is needed.

**A marker that one node writes.** The same path can be a local disk on each machine, or an empty mount point. Moves need a majority
that finds the marker, and a pack counts as missing, or as deleted, only between two successful checks of it.

**Retention moves instead of purging.** Its rule takes the oldest titles until enough shard bytes are freed. Those have no shards
any more, so it would have purged the whole cold catalog.

## What failed
| Found by | Fault | Change |
|---|---|---|
| Property test of command orders | A repeated `BeginPack` revived a deleted pack, which could then commit | It carries its log position, and is refused after a later deletion |
| Review | A backup holds a pack as pending that the original commits later. Starting the backup deleted the only copy | Only a node that has run since the pack began deletes a complete one. After a crash of all nodes it stays until its title is purged |
| `cold-moves` | A paused node was declared lost, its pack was forgotten, and it woke, finished the upload and was killed | A pack is left to the member that began it, unless a purge waits |
| `cold-moves`, 2 of 10 runs | A power loss restored the temporary file of a failed upload, whose pack was already forgotten | Its removal is synced |
| `cold-moves` on SeaweedFS | A first write of 20 s gave viewers `store_full` | With a cold tier, a publish retries until its timeout |
| `cold-moves` | Collapse at 97%, below | Publishes wait for full nodes |

I expected that retrying `FULL` was all the back-pressure needed. But an upload that leaves a full node out lowers k and abandons its
shards. Those refilled the freed space within 0.1 s, and only a round of reclamation frees them, so the store made a few commits every 3 s.
Now an upload keeps its code and sends nothing while a node is full, if a majority is above 80%. A full minority is still left out,
because its disk may be stalled.

| 3 nodes of 9 MB, seven faults, `--fake-cost 50ms`, one run each | Run until 270 MB had moved | Segments reported ready |
|---|---|---|
| Retry `FULL` | 92 s | 153 |
| Wait for full nodes | 72 s | 283 |
| Also no delay of 0.2 s between plans | 48 s | 266 |

These nodes hold less than a second of output, and sessions are still refused in the last row. The scenario therefore uses 150 ms.
Its check for `store_full` first searched all logs, and took the retries of repairs for failed publishes. It now reads the workers' logs.

## Results
| Run | Result |
|---|---|
| `cold-moves` on 3, 5 and 9 nodes, with a directory (seeds 1 to 3) and SeaweedFS (4 to 6) | Ten times the capacity of all nodes, no violation, all 3,482 ready segments identical |
| `interrupted-move` with the planted bug `commit-before-upload` | P1 is reported |
| `random` seeds 1 to 14 and `random-operator` 1 to 7, with `--cold-tier directory --safety-only` | No violation |
| `up --capacity 60MB` on 606 MB of shards from f3079a9; 50 viewers for 75 s, and 5 kills | 3.3 GB in the tier, cold p99 0.17 s, no late segment, all 4,414 ready segments identical |
| 1,000 seeks without a cache, at 30 ms and 80 MB/s a request | p50 0.085 s, p99 0.10 s. The limit is 0.069 s. With 2% faulty requests, p99 0.21 s |
| Index CPU for a commit without a cold tier, alternating | Before 15.8, 16.4, 16.7 µs; after 16.5, 16.0, 15.4 µs |
| Saturating publishes, 5 nodes of 512 MiB in one process, on tmpfs | 249, 257, 275 and 403 MB/s. Each node moved 17 to 24% |
| The same with 128 MiB, on one disk | 184 to 236 MB/s at 25 to 40 CPU-s/GB, against 514 to 724 MB/s at 10 without a tier |

The last two rows come from `go test ./internal/store -run MeasureMove -measure-moves -v`. With such small nodes a plan lasts 0.2 to 0.8 s,
and waits for its slowest pack. System calls take 44% of the CPU time, and SHA-256 6%.

## Left open
- Moves were not measured on separate machines. [bounded-buffer.md](bounded-buffer.md) replaces the scans and the rounds of reclamation.
- Nothing moves back, so each gateway cache miss of a title that becomes popular again costs a request to the tier.
- No scrub reads the tier.
- A response waits for its grant in memory, bounded only by the gateways' read limits. Holding a permit until then would let a paused gateway take all of them.
