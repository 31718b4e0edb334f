# Whole copies or erasure coding

## The problem

Two placements survive the loss of any f of N nodes: Reed-Solomon shards on all nodes with k = N - f, and whole copies on
f + 1. Coding stores fewer bytes, but involves every node in each publish and k nodes in each read. Copies are the case k = 1
of the same code, so both designs run on one write path, and `--max-copy-size` selects between them by size.

## Measurements

Five store processes and the load generator share one 32-vCPU AMD EPYC virtual machine and its one ext4 disk, and nothing
else runs. Keys are spread over 50,000 titles. Every object is read back and compared. CPU is the sum over the five nodes.
Idle latency is publish, ready event at another client, and that client's read.

`go test ./internal/bench/storebench -bench 'Throughput|Idle' -benchtime 1x`, median and range of three alternating runs:

| Size | Design | Publishes/s | Reads/s | CPU per publish | CPU per read | Disk bytes per byte | Idle p50 / p99 |
|---|---|---|---|---|---|---|---|
| 4 KB | copies | 58,800 (57,800-69,100) | 121,000 (119,300-126,400) | 272 µs | 90 µs | 3.05 | 4.2 / 5.6 ms |
| 4 KB | coded | 57,300 (57,300-64,600) | 60,800 (59,900-66,000) | 315 µs | 141 µs | 1.74 | 4.1 / 6.5 ms |
| 750 KB | copies | 946 (945-1,014) | 3,450 (3,250-3,590) | 10.5 ms | 2.3 ms | 3.06 | 9.4 / 16.2 ms |
| 750 KB | coded | 1,342 (1,285-1,378) | 2,640 (2,500-2,800) | 9.2 ms | 2.9 ms | 1.67 | 8.6 / 14.3 ms |

One earlier run at the size of an audio segment, before the changes in [store-throughput.md](store-throughput.md):

| Size | Design | Publishes/s | Reads/s | CPU per publish | CPU per read | Disk bytes per byte | Idle p50 / p99 |
|---|---|---|---|---|---|---|---|
| 32 KB | copies | 18,100 | 67,900 | 842 µs | 184 µs | 3.10 | 3.4 / 5.2 ms |
| 32 KB | coded | 24,700 | 38,000 | 833 µs | 291 µs | 1.76 | 4.3 / 7.0 ms |

## Decision

Copies up to 64 KiB, coding above.

- The guess was that copies would publish small objects much faster. They do not: every node applies every index commit
  either way, and shard writes are batched. Copies win on reads, with twice the rate and one round trip instead of three.
- At video sizes coding publishes 42% more segments on 55% of the disk space, at no cost in latency.
- Audio is close. Coding publishes it faster, but a segment is read more often than it is written, and audio is 4% of the
  bytes of a 720p title, so copying it adds 3% to the disk use on five nodes. On 15 nodes it adds 13%, and an operator there
  may prefer `--max-copy-size 16KiB`.
