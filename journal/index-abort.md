# One log index replaces abort records and incarnation numbers

## Problem
Shards are written before their key is committed, which leaves two races:

- A node collects the shards of an upload that seems dead, and a paused publisher then commits it.
- A node acknowledges a shard, loses its disk and finishes its repair scan, and the commit arrives after that scan.

Both end in a ready segment with fewer shards than its entry states. With either check removed, the simulation reports
"node lacks its shard" within five seeds.

## Options
| Option | State in the index | Why not |
|---|---|---|
| A record per aborted upload | Grows for ever | A pause has no bound, so no record can expire |
| Records that expire, with a time in the upload ID | Bounded | Safety would depend on clocks |
| A fence per node on shard-log addresses, and an incarnation counter | Two numbers per node | Correct, but the index would have to interpret addresses, and a rolled-back log reuses them |
| **Each receipt carries the node's applied index** | One number, and one per node | Chosen |

These were compared by reasoning; only the last was built.

## Design
An incarnation is the log index of the entry that started it, and `AbortUploads` is a log index too. A receipt counts if
its write index is at least both. A dead process cannot have applied its successor's start, so one comparison covers both
races.

An abort rejects every uncommitted upload older than its index, including those that are only slow. Their publishers
get `NotDurable` and write the shards again, so the store aborts only up to an index that is older than its upload timeout.

A repair merges its receipt into the placement without a revision check. Nodes that return together scan in the same
order, so a compare-and-swap would make them conflict on nearly every key. Recoding replaces all shards and does compare
the revision.
