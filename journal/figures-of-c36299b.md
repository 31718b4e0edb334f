# The figures that c36299b published

All runs on many machines play the [reference archive](../docs/benchmarks.md#real-video) from an empty store, so no play is warm. Its titles are 1080p footage at
5 Mbit/s of 15 to 30 minutes, and slides of 3 hours, with GOPs of up to 8.3 s. Workers are single-core AMD EPYC virtual machines on shared hosts.
Their speeds differ twofold, the hosts take 5 to 6% of their time, and traffic passes through tunnels on the same core. No report had a violation.
[The journal](reference-archive.md) has each change's gain.

## Real video on 100 single-core workers

Encoded renditions only, in runs of 150 s with 3 store nodes, 4 schedulers and 2 gateways. Hosts took back machines, so most runs had 97 to 99 workers
for traces sized for 100. Late waits are those of the scored time, of about 7,700, plus those of the first 15 s. The two versions alternated on the same
machines and traces. The current version is 0d11d79 to 9b8ecec.

| Workload, peak load | Version | Cold p99, s | Late | Of those, outside burst overload | Cold seek p50, s | Read ratio |
|---|---|---|---|---|---|---|
| `scatter`, 0.89 | Current | 2.03, 1.99, 1.88 | 0 + 2, 0 + 6, 0 + 7 | 0, 0, 1 | 0.91 to 0.97 | 4.2 to 4.4 |
| | f3079a9 | 29.8, 36.8, 36.0 | 1,129 to 1,416 in all | 358 to 492 | 2.8 to 2.9 | 28 to 30 |
| `browse`, 0.89 | Current | 2.04, 2.14, 1.94 | 0 + 5, 1 + 1, 1 + 5 | 1, 1, 3 | 0.93 to 0.98 | 4.9 to 5.0 |
| | f3079a9 | 21.7, 24.2, 18.7 | 1,207 to 1,327 in all | 359 to 520 | 2.5 to 2.6 | 29 to 30 |
| `scatter`, 0.7, 64 MiB chunks | Current | 1.96 | 0 + 5 | 0 | 1.08 | 8.4 |
| `scatter`, 0.8, 10 workers paused for 30 s | Current | 2.05 | 1 + 1 | 1 | 0.96 | 4.6 |
| `scatter`, 0.91, 1% of S3 requests slow or failed | Current | 2.00 | 0 + 5 | 1 | 0.94 | 4.3 |

These runs **miss** the promise that no segment is late, mostly while 60 viewers arrive within 5 s. Burst overload covers 55 to 87 s of the traces near 0.9,
because their longest job takes 2.87 s. Decoding to the end of an 8.3 s GOP takes 1.5 to 2 s on these cores, and no split shortens it.
The median probe takes 0.23 s with 16 MiB chunks. Neither the paused workers nor, in another run, a store leader paused for 30 s made a segment late.

Under overload, while a worker, a scheduler and a gateway restart, with one run each. Played load is in reference cost, which exceeds today's, so it can pass 1.

| Workload, peak load | Rebuffering | Seek p99 of playing viewers, s | Played load |
|---|---|---|---|
| `arrivals`, 1.5; 3 | 0.14%; 0.12% | 2.14; 1.70 | 1.09; 1.07 |
| `linear-arrivals`, 1.5; 3 | 0.89%; 0 | | 1.34; 1.39 |
| 3 workers: `linear-arrivals`, 1.4; 3 | 0; 0 | | 0.63; 1.02 |
| 3 workers: `arrivals`, 1.1; 2.3 | 0.24%; 0.02% | 3.9; 1.3 | 0.71; 0.69 |

`linear-arrivals` at 1.5 is at the workers' real capacity: nearly all viewers were admitted, and 2,039 of 11,237 waits were late.

## 800 single-core workers

One `scatter` run of b4e586a with 792 viewers, at a peak load of 0.89 on 802 workers. It has 9 store nodes of 4 cores, and 4 schedulers and
8 gateways of 8 cores. The network reported missing links to one gateway. The read ratio is 5.2.

| Trace time, s | Event | Cold p99 of each 5 s | Late, of all waits | Rebuffering | Sessions that wait |
|---|---|---|---|---|---|
| 0 to 25 | All viewers arrive | 3.3 to 7.0 s | 1,963 of 9,881 | 2.9% | 0 |
| 25 to 95 | | 2.4 to 4.0 s | 89 of 32,520 | 0.08% | 0 |
| 95 to 150 | All workers restart at 100 s. Commits are at their full rate from 110 s | 2.3 to 6.6 s | 369 of 25,149 | 0.2% | 0 |
| 150 to 220 | Four store nodes are dead until 210 s. Status names the store as the limit | up to 60 s | 7,982 of 22,853 | 16% | up to 299 |
| 220 to 250 | Repair | 2.2 to 2.8 s | 7 of 13,754 | 0.12% | 0 |

### Sizing the store

| In that run | Each node receives | Each node sends | Delivered |
|---|---|---|---|
| Nine nodes | 60 MB/s | 30 MB/s | 250 MB/s |
| Five of nine | 132 to 181 MB/s | 25 to 73 MB/s | 134 to 158 MB/s |

A node used about 3 cores, tunnels included, and 400 MB of memory. With N nodes, of which d are dead, k = N - d - floor((N-1)/2), and each node
receives the published bytes divided by k. A busy single-core worker publishes 0.37 MB/s. So give each node a link of at least

    workers * 0.37 MB/s / k

and half as much again for bursts. To lose a whole minority with no viewer waiting, size for k = 1: 300 MB/s for 800 workers. Otherwise the
sessions that do not fit wait. On nine nodes, 800 workers fill 47 TB of disk a day. [`playhead size`](../docs/deployment.md) estimates other archives.

## Originals on many machines

`scatter` on 80 workers in digest-only mode, on 345e5b4. The titles have 1.5 Mbit/s, and 0.5% of the viewers need encodes. Viewers arrive over the first
60 s of 300. Four workers pause for 30 s, and one of 14 gateways is killed. The S3 servers share the workers' cores, and their footage was read into the page cache first.

| Viewers | Cold p99, s | Late, of all waits | Cold seek p50 and p99, s | Read ratio |
|---|---|---|---|---|
| 3,600 | 0.68 | 1 + 1 of 565,372, both encodes | 0.24, 1.05 | 5.2 |
| 5,000 | 1.18 | 343 + 1 of 782,150; 7 after the first 65 s | 0.32, 2.35 | 5.3 |

The late waits come from the end of the arrivals, when probes and first chunk reads saturate the cores.

## 50,000 viewers

50,000 viewers have run only on commit 3212737, with the fake encoder, 4 KB segments and 97% warm plays: a cold p99 of 2.13 s, with no scored wait late.
Unscored ones were not counted. [The journal](scale-runs.md) has those runs, and the cost of each role in them.

## The main path on one machine

These are Go benchmarks on generated sources, in three alternating runs on 32 idle cores. The ranges of the two commits overlap, except for warm serving,
whose median is 15% lower. Its cause is not known.

| | 97a6821 | 74fe60d |
|---|---|---|
| `BenchmarkColdSeek/gop=2s/demand`, ms | 372, 274, 255 | 251, 266, 259 |
| `BenchmarkThroughput/32000/coded`, publishes a second | 13,516, 12,757, 13,682 | 12,964, 13,599, 13,049 |
| `BenchmarkThroughput/750000/coded`, publishes a second | 1,269, 1,255, 1,298 | 1,292, 1,198, 1,235 |
| `BenchmarkGatewayCachedSegment/4096/gateway`, requests a second | 69,108, 77,027, 63,712 | 58,689, 59,470, 57,271 |
