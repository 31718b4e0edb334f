# 50,000 viewers on real machines: following the bottleneck

The last section has the set-up. Every row here is one run. The worker's own overhead was the
first bottleneck, and has its own entry: [worker-overhead.md](worker-overhead.md).

## A cheap rehearsal at the full rate

Gateways, schedulers and the store do not care how long an encode takes, only how many there are. So the rehearsal ran 800
worker processes on 160 cores at a 3.3 to 3.5 ms cost, which gives the 35,000 publishes a second of 800 busy workers at
23 ms, on a third of the machines. 50,000 `scatter` viewers, 40 s, 4,096-byte segments:

| Change | Cold wait p50 | p99 | Late |
|---|---|---|---|
| None | 0.16 s | 0.41 s | 0 |
| Store on a faster file system (a 16 KB sync takes 0.4 ms instead of 1.2 ms) | 0.12 s | 0.36 s | 0 |
| That, and erasure coding instead of three copies | 0.18 s | 0.55 s | 26 |
| That file system, and 250 instead of 1,000 batches a second on each store stream (also a halved index cache) | 0.13 s | 0.46 s | 0 |

- **Wrong guess: the disk.** A publish took 70 ms at the median with either file system. A TCP handshake between two store
  nodes took 5 to 13 ms under load against 2 to 3 ms idle, and a cold segment needs about eight such round trips in a row.
  Each store node sent about 100 MB/s through a tunnel that carries about 150.
- **Erasure coding** moves a third fewer bytes, but a publish waits for all five nodes and a read for three. It lost.
- **Larger batches** cut the packets by 15% and gained nothing. Reverted.
- **p99 jumped to 1 or 2 s after 30 s** in the last two rows. The profile showed two periodic jobs: the orphan check looked up
  every new record (15% of the CPU), and recording 50,000 watched titles ran inside the serial apply step. The first now skips
  files whose bytes are all committed, and the second is paced. The 100 s run below has no such jump at 30, 60 or 90 s.
  One of two later rehearsals did, so another cause may remain.

## All-cold, at its real cost

800 workers on 115 machines of 8 cores, 23.5 ms cost, load 0.86:

| Segment size | Cold wait p50 | p99 | p99 of each 5 s once look-ahead has built up | Late |
|---|---|---|---|---|
| 4,096 bytes | 0.15 s | 0.73 s | 0.35 to 0.50 s | 0 of 2,720,059 |
| 256 bytes | 0.12 s | 0.33 s | 0.26 to 0.28 s | 0 of 1,908,886 |

So about half of the tail goes with the bytes between store nodes. The rows are not a clean pair: in the first, one store
node also lost 30% of its CPU to its host (16% in the second) and answered a handshake in 26 ms. Hedging did not avoid it,
because its delay follows the mean of all nodes and that node was only 2.5 times slower.

Not tried, in the order of their expected gain: workers that write the three copies themselves (4 transfers on store nodes
for each segment instead of 6.8); ranking store nodes by heartbeat round trip; publishing must segments through the leader,
which saves one round trip.

## 1,000 workers

At a 1 s cost, 1,000 workers ran as well as 100. They were then all killed and restarted within a second at a 23.5 ms cost,
for 62,500 viewers. The links of the store nodes stopped answering, the store lost its leader, and it committed nothing more
while it was watched, until everything was stopped about 90 s later. The viewers alone needed 36,000 publishes a second, so
overload is the likely trigger, but the mass restart was not ruled out. [store-overload.md](store-overload.md) is about why
it did not recover. That failure also cost the planned all-cold run on 800 single-core machines.

## The storm trace

`--storm-at` moves 30% of all viewers, and with them 30% of the cold ones, so the faults after a storm would have met a load
of about 0.7. The trace for the fault run takes the popular viewers from the trace with a storm and the cold viewers from the
same seed without one, and adds 354 viewers to make 15,000. Its load is 0.865.

## The figures that f3079a9 published

### Local files on 100 single-core workers, at 738c54b

The sources are 1080p footage and slides of up to 3 hours, with GOPs of 2 and 4 s, half of them sealed, on local disks. Runs start from an empty store,
use encoded renditions only, and time plays from before the probe. [Benchmarks](../docs/benchmarks.md#real-video) has the commands. The machines are AMD EPYC
virtual machines on shared hosts, with 3 store nodes and 2 for schedulers and gateways, of 4 cores each. One whole encode takes 2.8 to 3.3 s at p99.

| Encoder, workload, peak load | Runs | Cold must wait p99 | Late, in each run | Cold seek p50 | Worker CPU over the reference |
|---|---|---|---|---|---|
| ffmpeg, `scatter`, 0.89 | 3 of 200 s | 2.02 to 2.11 s | 0, 2, 0 of 10,000 | 0.93 to 1.08 s | 0.95 to 1.03 |
| ffmpeg, `browse`, 0.89 | 3 of 200 s | 2.09 to 2.15 s | 2, 1, 0 of 10,000 | 1.07 to 1.15 s | 1.09 to 1.10 |
| ffmpeg, both, 0.55 | 6 of 100 s | 1.68 to 1.88 s | 0 | 0.86 to 1.00 s | 0.87 to 0.94 |
| ffmpeg, both, 0.2 | 5 of 100 s | 1.49 to 1.92 s | 0 | 0.84 to 1.01 s | 0.83 to 0.89 |
| ffmpeg, `scatter`, 0.55, 10 s GOPs | 1 of 100 s | 3.19 s | 11 of 3,000 | 1.50 s | 1.08 |
| Fake, `scatter`, 0.89 | 3 of 120 s | 1.69 to 1.97 s | 0, 0, 2 of 9,000 | 0.88 to 1.10 s | 1.06 to 1.07 |
| Fake, `browse`, 0.89 | 3 of 120 s | 1.44 to 1.49 s | 0 | 0.85 to 0.90 s | 1.09 to 1.10 |

At 0.89 there is little margin. The hosts took 5 to 6% of the workers' time in those runs, and the longest wait was 3.6 s. That **misses** the 3 s promise, and the
fake encoder **misses** its target of 1.1 s. The rows at 0.55 and 0.2 predate a change to hedging. [The journal](split-encodes.md) has the other runs.

Under overload with ffmpeg, playing viewers rebuffer more than the limit of 1%: 5.4% in `linear-arrivals` at 150%, and 1.6% in `arrivals` at 300%,
where their seek p99 is 36 s (one run each).

### 50,000 viewers on 800 workers

These runs are of commit 3212737, which did not split segments. They use the fake encoder with `--fake-segment-bytes 4096`, and verify every response. Each is a single run.

The hardware is AMD EPYC virtual machines on shared hosts: 5 store nodes, 4 schedulers, 10 gateways and 8 load generators, with
8 cores each. Traffic passes through user-space tunnels on the same cores, with round trips of 2 to 3 ms and about 150 MB/s
between two machines. Processor speed differs by up to a factor of 2 between machines.

| 4,096-byte segments | Real-cost | Real-cost with faults | All-cold |
|---|---|---|---|
| Trace | `archive`, 70 s, seed 48 | `archive`, 270 s, seed 47 | `scatter`, 100 s, seed 21 |
| `--fake-cost` | 1 s | 1 s | 23.5 ms |
| Worker machines | 800 of 1 core | 800 of 1 core | 115 of 8 cores, 7 workers each |
| Load, mean and peak | 0.880, 0.890 | 0.865, 0.886 | 0.860, 0.868 |
| **Cold must wait p99** | **2.13 s** | **2.06 s** | **0.73 s** |
| Limit: encode p99 | 1.98 s | 1.98 s | 0.047 s |
| Target | 2.47 s | | 0.25 s: **missed** |
| Late must segments | 0 of 1,907,646 | 1 of 7,334,073 | 0 of 2,720,059 |
| Rebuffer ratio | 0.0003% | 0.0004% | 0.004% |
| Violations | 0 | 0 | 0 |
| Generator lag p99 | 1.3 ms | 1.5 ms | 2.7 ms |

The real-cost run followed the one with faults, on the 3 store nodes and 3 schedulers that were left. In that state the store
refuses background work, which otherwise takes 2% of the slots. The all-cold wait is limited by the network between the store
nodes: with 256-byte segments its p99 is 0.33 s.

| Fault | Trace time | Cold must segments | Late | Longest wait |
|---|---|---|---|---|
| 15,000 viewers jump to one cold moment at 40 s | 40 to 85 s | 32,645 | 0 | 2.34 s |
| 40 workers paused from 90 to 120 s | 85 to 145 s | 7,512 | 1 | 3.86 s |
| One scheduler killed at 150 s | 145 to 205 s | 6,334 | 0 | 2.78 s |
| Two store machines destroyed at 255 s | 250 to 270 s | 1,967 | 0 | 2.19 s |

Afterwards, restarted gateways returned all 88,556 segments that one of the eight generators had seen reported ready.
[journal/scale-runs.md](scale-runs.md) says how that trace keeps its load after the storm.

To repeat a run, start the roles as in [Deployment](../docs/deployment.md), with `--index-cache-size 512MiB` on the store nodes and
`--slots 1` on the workers. Then:

    playhead-bench warm --gateway URLS                                  # archive only
    playhead-bench trace archive --viewers 50000 --seconds 70 --seed 48 > trace.jsonl
    playhead-bench load --gateway URLS --trace trace.jsonl --shard I/8 --start-at UNIX_TIME --measurements I.bin
    playhead-bench merge --trace trace.jsonl *.bin

#### More workers

| `scatter` at 1 s cost, 4,096-byte segments, all slots busy | Segments a second for each worker |
|---|---|
| 100 workers, 90 of them on single-core machines | 0.89 |
| 1,000 workers, 850 of them on single-core machines | 0.94 |

At a 23.5 ms cost, 1,000 workers offer more than this store's network carries.

### Cost of each role

Process CPU in the all-cold run, with about 30,000 segments served and 34,000 published each second:

| Role | Cores in use | For each segment | Roofline | Memory of one node |
|---|---|---|---|---|
| Gateways | 21 | 690 µs: a demand statement, a store read and a response | 95 µs: two requests to a bare HTTP server on loopback | 480 MB |
| Schedulers | 6 | 170 µs: a claim and a statement | 45 µs | 320 MB |
| Store nodes | 15 | 440 µs, and 14 KB sent | 54,000 segments a second at 150 MB/s a node | 470 to 580 MB |

A single-core worker at a 23 ms cost carries about 86.5% must load and 2% background work. A loop that only computes gets 95.3%
of that core.

### Real segment sizes

2,000 `archive` viewers (70 s, seed 30) on the same gateways and store, with 32 workers at 1 s cost: load 0.86 with a peak of
0.92, cold must wait p99 2.66 s, 1 of 76,588 segments late, rebuffer ratio 0.0004%, no violation. The trace has 3.4 s of burst
overload. Viewers fetched 1,200 segments a second, about 0.9 GB/s. A gateway used 0.5 to 0.85 cores and a store node 0.9. With the
default 128 MiB cache, 97% of the segments came from the store.

The table is derived from that run, not measured. It assumes 25 Gbit/s links, used to 70%.

| 50,000 viewers | Default cache | Popular stretches (47 GB) cached on each gateway | CDN with 97% hits |
|---|---|---|---|
| Gateway output | 180 Gbit/s | 180 Gbit/s | 5 Gbit/s |
| Gateways | 11 of 24 cores | 11 of at most 24 cores, with 64 GB | 5 of 8 cores, mostly for demand statements |
| Store reads | 175 Gbit/s | 5 Gbit/s | 5 Gbit/s |
| Store nodes | 11 of 16 cores | 5 of 8 cores | 5 of 8 cores |

800 busy workers add about 51 TB of segments a day, which is 85 TB of disk on 5 nodes. No cache changes that: growth slows only as
watched titles become complete, or with `playhead purge`.

### One machine

These figures come from one otherwise idle 32-core AMD EPYC virtual machine, over loopback. Ranges cover three runs of commit 3212737.

| Measure | Result | Roofline or target |
|---|---|---|
| Gateway, cached 4 KiB segments | 87 to 94% of a bare server; 77 to 94% with tokens | 80% |
| Gateway, cached 750 kB segments | 92 to 102% of a bare server | 80% |
| Gateway on 4 cores, demand statements a second | 41,100 to 50,500 | 84,500 to 91,600 bare requests |
| Cold wait without the encode, p99 | 6.3 to 7.8 ms at 4 KiB, 23.9 to 24.9 ms at 750 kB | 25 ms |
| Store of 5 nodes, 4 KiB publishes a second | 54,200 to 60,800 (c55b990: 42,800 to 52,000) | 50,000 |
| The same, disk writes at 750 kB | 1,430 to 1,590 MB/s, 43 to 56% of the disk (c55b990: 50 to 61%) | 70%: **missed** |

    go test ./e2e -run '^$' -bench 'Gateway(Cached|Demand|Storm|Cold)'
    go test ./internal/bench/storebench -benchtime 1x -bench 'Throughput|Disk'

The scheduler tier's figures are in [Scheduling](../docs/scheduling.md#throughput), the index's at 100 million keys in
[Consensus](../docs/consensus.md), and the cost of TLS in [Security](../docs/security.md).

With 25 ms encodes, the cold must wait p99 is now 0.11 to 0.15 s, against 0.40 to 0.44 s for c55b990, in three alternating runs:

    scripts/measure-load.sh "scatter --peak-load 0.88 --workers 16 --fake-cost 25ms --seconds 50 --seed 8801" \
        "--workers 16 --worker-slots 1 --fake-cost 25ms --fake-segment-bytes 4096"

## A storm of 15,000 viewers on one machine

`up` ran 200 fake workers and 6 gateways on 32 cores, with 5 ms encodes and 4 KB segments. Six `load` processes on the same cores played the
15,000 viewers of the storm of `trace archive --viewers 50000 --seconds 60 --storm-at 35s`, and 4% of the others. Three alternating runs:

| | 97a6821 | 8792632 |
|---|---|---|
| Wrong bytes, second versions and panics | 0 | 0 |
| Rebuffering | 20.6, 0.2 and 0.1% | 1.7, 9.4 and 0.3% |
| Late waits | 36, 11 and 10% | 17, 27 and 9% |
| p99 of the generators' lag | 6.2, 1.6 and 1.9 s | 2.0, 2.1 and 1.9 s |
| Peak MB of a store node, scheduler, worker and gateway | 270, 392, 75, 461 | 247, 368, 79, 556 |

The cores were saturated, and that lag invalidates the waits. The runs show integrity and memory, not P4.

## The cost of the fixes since 97a6821 on the main path

Alternating runs on 32 idle cores. A third pair of the second comparison timed out, and that comparison has no valid figure for cached segments.

| | 97a6821 | 58abd44 | 97a6821 | 70ad514 |
|---|---|---|---|---|
| `BenchmarkColdSeek`, median ms | 612, 528, 246 | 306, 265, 226 | 263, 227 | 289, 226 |
| Coded publishes of 32 KB a second | 11,964, 14,810 | 12,629, 14,531 | 13,718, 14,558 | 13,304, 12,554 |
| The same of 750 KB | 996, 1,221 | 1,260, 1,100 | 1,205, 1,192 | 1,226, 1,154 |
| Cached 4 KB segments a second | 53,218, 61,530, 76,046 | 54,128, 57,667, 62,064 | | |

## 40 unused chaos seeds

At a0f4bac, `chaos --scenario random --seed 7400000 --runs 40 --parallel 3` had no violation. It judged P4 in 3,994 waits and P6 in 1,493,
with a run queue of at most 0.18.
