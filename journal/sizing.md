# Sizing a deployment

One core encodes for about one cold viewer, and remuxes for about a hundred. The share of titles with an original therefore decides the size
of a cluster, and an operator could learn it only by playing titles one at a time.

| Option | Result |
|---|---|
| A formula over bit rates | Not built: at one bit rate, encode costs differ with the content, and reads with the chunk size |
| `playhead-bench calibrate` | It times the frozen settings of an old release, and knows no originals |
| A random descent through the directories | Not built: it needs no full listing, but favours titles in small directories |
| Run the worker's probe, remux and encode on the titles with the lowest hashes | Chosen |

Each measurement starts with empty caches, so it pays for whole chunks as a seek does. CPU time comes from `getrusage`, which leaves out the wait for S3.

One process does not show what a cluster adds. The check was a `scatter` run of about 96 viewers of encodes, on 100 single-core workers and 3 store
nodes, from 16 MiB GCM chunks. The command ran on another machine, with the same ten clips looped to 240 s.

| | Run | Prediction | Constant taken from this run |
|---|---|---|---|
| Worker cores | 100, at 86% load | 76 before `encodeOverheadFactor` | `playedEncodeRatio` 0.74, then `encodeOverheadFactor` 1.3 |
| Source reads | 213 MB/s | 224 MB/s | `repeatedReadFactor` 2 |
| Disk a day | 4.8 TB | 4.3 TB | `playedEncodeRatio` |

These are fits, not a validation. The factor 1.3 also absorbs the difference between the machines. `deliveryCores` is an estimate from
[originals.md](originals.md), where a gigabit served cost workers 1.6 core-seconds.

No constant was taken from the run of 5,000 viewers on 80 workers in [remux-cost.md](remux-cost.md), so it is a validation. The command ran on another, loaded machine.

| Digest-only, 99.5% originals | Prediction | Run, in steady state |
|---|---|---|
| Remuxing | 30 cores | 19 in the worker process, and 49 with the tunnel, the host and the S3 stand-in |
| Encoding | 26 cores | 26 over the whole run, of whose slot time 42% was background work |
| Source reads | 4.8 GB/s | 5.1 GB/s for each 5,000 viewers, with the arrivals |
| Disk a day | 6.9 TB | 5.2 TB |
| Workers | 63 | 80 suffice, but not while all viewers arrive within a minute |

The command models no such surge, and no network that costs the workers' cores as much as that tunnel.

A local check had 25 viewers of `scatter` at 360p, on MPEG-4 titles in a directory. The command predicted 3.0 cores of encoding and 4 workers, and the
must load of the run was 1.8 cores. So the underestimate did not repeat. That run had only 3 workers, and two of its first viewers waited over 20 s.
[bug-threaded-encodes-disable-admission](bugs/threaded-encodes-disable-admission.md) has the probable cause.
