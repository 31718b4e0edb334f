# Where the time goes, with long titles

The [peak](../docs/benchmarks.md#the-peak) with titles of up to 3 hours, slow nodes and `--failover client`. `--failover timeout` was not run. [peak.md](peak.md) has the layouts, and the runs with short titles.

This table came after the changes to [admission](delay-or-queue.md), [remux tiers](remux-tiers.md), [manifests](cost-of-a-title.md) and [the store's routing](store-lagging-nodes.md), not before them.
Both attempts at one before them failed in the generator, so those changes followed the eight scripts of the limits instead. No run isolates what each gains at the peak.

## Every run
AMD EPYC virtual machines on shared hosts. Traffic between machines passes through tunnels on the same cores. Each row is one run.

| Run | Commit | Workers; viewers | Late waits | What it showed |
|---|---|---|---|---|
| 10 | 6c5b80c0 | 18; 5,000, one machine | Void | The generator ran out of ports: 59,000 in TIME_WAIT |
| 11 | 6c5b80c0 | The same | Void | The host withheld 30%. The generator reached 10.8 GB, and was killed for lack of memory |
| 12 | Unmerged work | The same | Void | The generator reached its 20,000 descriptors, and its event loop fell minutes behind |
| 13 | Unmerged work | 17; 3,000, one machine | 46% | The host withheld 19 to 31%, and the generators lagged by up to 32 s. This led to [the client's health checks](bugs/health-checks-multiply-load.md) |
| 14 | aa17bede | 17; 5,000, one machine | 74,512 of 405,235 | Below |
| 15 | aa17bede | 100; 6,250 | 15 of 1,020,012 | 12 were of unopened titles, and 3 of the storm. The longest took 4.0 s |
| 16 | aa17bede | 100; 99, encodes alone | 0 of 7,012 | The headline, below |
| 17 | aa17bede | 800; 50,000 | 25,670 of 8,094,705 | Below |

Runs 12 to 14 had shorter phases and `--set cache-bytes=1073741824`, and runs 13 and 14 `--cores worker=17,gateway=6,store=3,tools=6`. Runs 15 to 17 had `--set index-cache-size=512MiB`,
and 15 and 17 SeaweedFS as the cold tier. All used the encode costs of the machine of run 10. The audits of runs 13, 14, 15 and 17 found no violation in 5,246, 10,496, 20,919 and 104,134 segments.

**One machine is too small for this trace.** In run 14 its cores were 96% busy from the steady phase on, gateways took 5.5 of their 6, and the generators lagged by 3 s at the p99.
Playing viewers rebuffered 24%, so admission did not protect them. After the cut the same viewers had a cold p99 of 0.7 s on 4.2 cores of gateways, so the overload had sustained itself. The loop is not traced.

## Single requests
One cold segment of an original in the steady phase. The limit takes 1.04 MB, a round trip of 2 ms and a tunnel of 270 MB/s.

| Stage, ms | Limit | 100 workers: mean | 800: mean | 800: bucket of the p99 | 800: mean in the cut; after the return | It waits for |
|---|---|---|---|---|---|---|
| Dispatch | 1 | 6.5 | 1.0 | 5 | 65; 21 | A worker |
| Open | 0, if cached | 8.5 | 5.2 | 70 | 20; 18 | Index records |
| Read | 43: S3's 30 ms and 80 MB/s | 55 | 51 | 100 | 75; 86 | S3 |
| Remux | 1.5 | 4.9 | 3.4 | 10 | 4; 4 | |
| Commit | 5: two round trips and a sync | 26 | 83 | 300 | 253; 399 | The store's log |
| Transfer | 5 | 31 | 14 | 100 | 34; 33 | The gateway's tunnel |
| Whole wait: median, p99 | 56 | 142, 785 | 182, 509 | | 341, 2,154; 403, 1,921 | |

The medians are 2.5 and 3.3 times the limit. Most cold waits of the steady phase are now plays and seeks, because continuous play is remuxed ahead.

| Cold wait, s | Limit | Median | p99 | Longest wait |
|---|---|---|---|---|
| **`scatter`, encodes alone, 100 workers, load 0.83 with a peak of 0.87** | 0.5: a quarter of a 1080p segment, without pre-roll | 0.93 | **1.92** | 2.15 |
| Encodes in the steady phase, 800 workers | 0.5 | 0.93 | 1.53 | 1.55 |
| Unopened originals in the steady phase, 800 workers | Not counted | 0.44 | 2.12 | 6.06 |

Run 16 asked for a peak of 0.89, and its trace reached 0.87. A job spent 642 ms encoding, 48 reading, 27 publishing, 26 opening and 2 in the queue, on average. Workers computed 95% of the time,
look-ahead included, so only cheaper pre-roll or more parts would shorten it. The 1.4 to 1.5 s of earlier runs had other titles and costs. Encodes alone were not run on 800 workers.

## Phases at full size
Half, 90% and last are the cold p99 of the 108 generators' machines, in seconds.

| Phase | Half | 90% | Last | Late | Why the last were last |
|---|---|---|---|---|---|
| Arrivals | 0.99 | 1.22 | 1.56 | 2 | A slower machine: its host withheld 60% |
| Steady | 0.57 | 1.18 | 2.02 | 16 | That machine had all 16 |
| Storm | 2.32 | 2.40 | 6.69 | 906 | It had 903 |
| Paused workers | 0.94 | 1.35 | 8.41 | 1,280 | It had all |
| Killed scheduler | 0.66 | 0.80 | 7.94 | 647 | It had 644, and 649 of the 724 in the 5 s before and after |
| Cut | 1.86 | 2.58 | 8.01 | 2,666 | It had 1,228. The others waited for a move, or for commits |
| Returned | 2.01 | 2.22 | 2.41 | 350 | Waiting for the store: unopened titles and encodes |
| Normal, from 20 s after the return | 4.76 | 5.08 | 6.37 | 19,079 | Waiting for the store, on all machines |

| Machines, steady phase | User | Kernel, mostly tunnels | Disk | Withheld by the host | Idle | MB/s in, out |
|---|---|---|---|---|---|---|
| Workers, with S3 | 37% | 12% | 0 | 3% | 48% | 3, 129 |
| Gateways, with generators | 13% | 21% | 0 | 4% | 63% | 117, 1 |
| Store | 23% | 31% | 3% | 4% | 40% | 43, 40 |
| Schedulers | 11% | 25% | 0 | 17% | 47% | 1, 3 |

The generators' lag had a p99 of 4 ms, and of 1 s on the slow machine in the cut. Viewers of the lost zone moved in 1.7 s, with a p99 of 3.7 s, and rebuffered 0.04%. On 100 workers the slowest move took 2.99 s.
7,142 starts were deferred, against 105,000 in run 5. Workers and gateways took 14 ms of CPU time for each MB at 1.5 Mbit/s, probes and the workers' share of encodes included.

## What stands in the way
The machines mostly waited, and for the store.

1. **Commits are slow at 12,000 a second, and slower beside maintenance.** Their mean was 14 ms at 1,600 a second, and 73 ms at 12,400. It rose to 204 ms in the 5 s in which cold moves began, without any fault,
   and to 389 ms while three nodes copied snapshots. Those took 40 to 63 s. Of the 19,079 late waits at the end, 4,769 were newcomers', and 5,808 starts were deferred for the store.
   A commit takes [1.45 ms of CPU time over nine nodes](store-lagging-nodes.md). No profile was taken at this size, so it is unknown which serial step is full.
2. **The store's disks were too small.** They hold 23 GB, and the copied index took about 10. In the cut they passed 80%, from which moves no longer yield to commits, and at its end 90%.
   So this run cannot separate the return of a zone from full disks. The next needs fewer stored bytes, or larger disks.
3. **Remuxing ahead stops when it is needed.** From the killed scheduler on, there were 9,000 cold waits a second instead of 3,000. The guess is that slow commits close the window of spare remuxes.
4. **One slow machine had 5,314 late waits.** Its generator shares its cores and link, so its viewers cannot leave it. Gateways that were stopped half of the time, beside a generator that was not, had the mean fetch time of the others.
5. **Unopened titles have no margin.** Their cold p99 was 2.0 to 3.2 s on 100 workers, at a must load of 0.29. Their probes and first reads were not broken down.

## Wrong guesses
- That one machine would give the first table. Four runs there measured the generator and the host.
- That the index copy would take 6 minutes at full size. It took 112 s, so 124 machines waited 162 s for the workers. Add those when the first machine logs `stage=started`, or earlier.

Runs 15 and 16 cost 54 core-hours, and run 17 cost 336.
