# Store throughput

## The problem

The targets on five nodes are 50,000 publishes a second at 4 KB, and 70% of the disk's bandwidth at real sizes. The first
version reached 50,200 a second, and 1,823 MB/s of 3,195 (57%). The machine and the benchmarks are those of
[store-copies.md](store-copies.md). `BenchmarkDisk` measures the disk with 20 writers that sync after each 4 MiB.

A profile at 750 KB showed a third of the CPU in `pwritev`, and 22% in copying and clearing memory, mostly inside gRPC's
protobuf codec. At 4 KB the largest item was the index's check for an existing key, and the rest was spread over many small
messages.

## What each change gained

Median and range of three alternating runs. CPU is the sum over five nodes.

| 750 KB, coded | Disk MB/s | CPU per publish |
|---|---|---|
| First version | 1,918 (1,867-1,983) | 10.2 ms |
| Only a codec that keeps shard data outside the protobuf message | 2,080 (1,842-2,142) | 8.7 ms |
| Only a gRPC write buffer of 256 KiB instead of 32 KiB | 1,915 (1,789-1,945) | 10.1 ms |
| Both, and pacing | 2,173 (1,883-2,207) | 8.7 ms |
| The same with one file writer instead of four | 2,173 (2,028-2,209) | 7.9 ms |
| The disk alone (six runs) | 2,872 (2,039-3,258) | |

| 4 KB, copies | Saturated: publishes/s | CPU per publish | 800 clients at 25,000/s: CPU per publish | p99 |
|---|---|---|---|---|
| First version | 68,000 (66,600-68,300) | 278 µs | 712 µs | 173 ms (130-247) |
| Codec and write buffer | 68,100 (60,600-69,800) | 270 µs | 719 µs | 143 ms (123-207) |
| Also at most 1,000 batches a second on each stream | 69,100 (67,300-75,700) | 244 µs | 650 µs | 101 ms (98-113) |
| Also at most 1,000 syncs a second | 70,700 (65,500-71,800) | 246 µs | 658 µs | 152 ms (116-244) |

The codec and the pacing of streams stay. The write buffer and the pacing of syncs gained nothing and are gone. Four file
writers stay although one did as well here: these five nodes share a disk, whereas a node with its own disk would be the only
writer, and one writer alone reached only 1,642 MB/s of 3,195.

The step from 50,200 to 68,000 a second was no change of the store. The first benchmark built it with cgo, unlike the release.
The likely cause is that pebble then keeps its memory outside the Go heap, and the small heap is collected very often:
`GOGC=400` took that build to 63,500 in one run.

## Direct I/O

A buffered `pwritev` allocates and fills page cache. Shards above 64 KiB are now written with `O_DIRECT`, in batches padded to
4 KiB. This was measured only on a heavily shared machine, in three alternating runs. CPU per publish fell from 12.2-13.0 ms to
8.3-10.3 ms, and CPU per read rose from 2.9-4.2 ms to 3.9-4.4 ms. Throughput was too noisy to compare (657-702 against 622-898 MB/s).
The expected cost, that the read after a publish now goes to the disk, did not show in idle latency (p50 22 and 18 ms against 21
and 16 ms). Small shards stay buffered, which was not compared.

## Where it stands

The series in the tables reached 76% of the disk. A later series, also without direct I/O, gave 1,684 MB/s (1,607-1,729) of 2,479
(2,079-2,874), which is 68%, so the 70% target is not met reliably. Whole copies reached 87% in that series, so the log is not
the limit. A coded publish moves each byte through two gRPC hops, SHA-256 and Reed-Solomon, which takes 12 cores at that rate.

With 800 clients in one process the p99 ranged from 92 to 293 ms around a median of 11 to 15 ms. The cause of that tail was not
isolated; the load generator competes with the nodes for the same cores.

On separate machines at 35,000 publishes a second, the search for orphans took 10 to 25% of a node's CPU, because it looked up
every new record. The benchmarks above end before the first such search, 30 s after the start, and missed it. A node now counts
the bytes in each file that no commit has referenced, and searches only files where they exceed 2%. The gain is not measured.

The same run showed 1.5 s of the serial apply stage spent on recording watch times for 50,000 titles. They are now recorded 16 at
a time, and less often the more there are.
