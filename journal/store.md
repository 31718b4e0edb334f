# The store: who writes the shards, and how they are found

## The problem

A ready segment must survive the loss of any minority of *all* store nodes, and only one version of it may ever be
visible. At the all-cold operating point, 800 workers publish 25,000 segments a second and gateways read as many. An
8-core test machine handles about 70,000 small network round trips a second.

With f = floor((N-1)/2), an object that has one shard on each of w nodes, any k of which decode it, survives f losses
exactly when w - f >= k. So bytes go first, with k = w - f, and a put-if-absent in the Raft index follows. The index
checks that inequality again when it applies the commit, so a bug in the write path fails a publish and loses nothing.

The choices below were made by counting, before any code existed. The rejected options were not built.
[store-copies.md](store-copies.md) and [store-stragglers.md](store-stragglers.md) hold the choices made by measurement.

## Who writes the shards

| Option | Unbatched round trips a second on each of 5 nodes | Bytes that leave the worker |
|---|---|---|
| The worker encodes and writes to every node, then commits | 25,000 + 5,000 | 1.67x |
| **The worker sends the object to one node, which coordinates** | 5,000 | 1x |
| The bytes travel in the Raft log | 5,000, but the leader sends every byte 4 times | 1x |

The first idea was the first row, with batched streams. But each worker publishes 31 segments a second, so it has nothing
to batch, and the nodes would spend 43% of their packet budget on publishes before serving one read. A coordinator has
5,000 publishes a second for 4 peers, and does batch. The number of sequential network hops is the same in both designs.

The cost is one more transfer of each large object: with N = 5, a node receives 0.47 bytes for each published byte instead
of 0.33. In return the client is small, repair and recoding use the same write path as a publish, the SHA-256 runs on the
store during the shard writes, and a paused worker can never stop between the shards and the commit.

The coordinator is chosen by a hash of the key. Readers use the same hash, so a `Get` of a small object usually finds entry
and bytes on the first node, in one round trip. Gateways read coded shards straight from the holders.

## How a shard is found

| Option | Cost for each shard | Start-up | Reclaiming space |
|---|---|---|---|
| Map in memory, rebuilt from the log | about 60 bytes of memory, for good | reads everything | copy live records |
| A second pebble database on each node | a second LSM insert, which is the dearest step of a publish | replays a tail | copy live records |
| **The address is in the index entry** | up to 10 bytes in the entry | one `stat` for each 256 MiB | punch holes |

With the address in the entry there is no local state that can disagree with the replicated index. A torn tail needs no
recovery, because each process writes new files and nothing references an unsynced record.

Records can then never move without a Raft write, which rules out cheap compaction. That suits the workload: a title's
segments are scattered over every file that was open while someone watched it, so compaction would rewrite most of the disk
to free 1% of it, and it needs free space exactly when the disk is full. Hole punching writes nothing. Its limit is the
block: up to 8 KiB stays allocated around each run of dead records, which is nothing for video and most of a scattered
4 KB test segment.

File IDs are random. With sequential IDs, a node with a rolled-back disk would reuse the addresses of shards that it has
lost, and only a read of every header could tell. With random IDs, "the address lies within a file" is enough, so the audit
after each start is an index scan with no shard I/O.

## Orphans

A shard whose upload never commits has to be freed, but its commit may still be on the way. A timeout alone is unsafe,
because the coordinator may be paused. A tombstone for each aborted upload would grow for ever. Instead each receipt carries
the holder's applied log index, and the index keeps one abort index, below which receipts do not count. A node notes the
current sizes of its files, commits an abort above its applied index, and only then asks the index which of those records
are referenced. The 3 s between the first two steps only spares uploads in flight a retry;
`TestContinuousReclamationNeverFreesACommittedShard` runs with it set to zero.

One consequence was missed at first: a node that is cut off from the leader still accepts shards, and after the next abort
all its receipts are stale, so every publish that used it would fail. The coordinator now rejects such a receipt itself and
writes elsewhere.
