# The simulator and the rival policies

## The problem

Policies must be compared at 100 to 800 workers, and one machine has 32 cores. A separate model of the
scheduler would drift from the code, so the simulator runs the production cores of the gateway's
sessions, the shards and the workers, and replaces only their I/O. The first real run (6 workers,
200 ms cost, 20 s) gave a p99 cold wait of 0.409 s against 0.397 s simulated, and 127 cold waits
against 130, with no delay fitted.

The simulator assumes that a worker gets a whole core. On a host that withheld 14% to 23% of the CPU,
real p99 waits were 5% to 10% longer, and at 36% they were 23% longer. The number of cold waits is more
sensitive: 5% to 95% higher, because less spare capacity means less look-ahead. On a machine with a load
average of 90, a run at 82% was in overload (p99 14.3 s against 1.96 s). That run was discarded.

## Speed

The target is real time for 50,000 viewers on 800 workers. `archive` met it at once. `scatter`, with
30,000 encodes a second, did not. Its profile was flat, with cache misses in heaps and maps everywhere,
and about half of the time was in the production cores. No local change could give a factor of two.

Wall time over simulated time, on 32 vCPUs:

| Design | scatter | archive |
|---|---|---|
| One event loop (3 runs of 20 s) | 1.67, 1.78, 2.75 | 0.35, 0.43, 0.51 |
| 8 loops, taken from a shared counter (3 runs, alternating with those) | 0.90, 1.17, 1.99 | 0.32, 0.33, 0.40 |
| The same, on a busy machine (1 run of 12 s) | 1.01 | |
| Each loop stays on one goroutine, which spins without yielding (same machine and trace): chosen | 0.70 | |
| That, with steps twice as long (a 1 ms round trip) | 0.69 | |
| The chosen design with the tuned scheduler core, on a quiet machine (6 runs of 20 s) | 0.39 to 0.52 | 0.14 to 0.18 |

`GOGC=400` changed the single loop by 4%, within the noise. Loops advance in steps of one network
delay and exchange messages between steps in a fixed order, so the result does not depend on the core
count. The guess that the 4,000 barriers a second were the remaining cost was wrong: halving them
gained nothing, while keeping each loop in one core's cache gained 30%. Spinning suffers when the host
takes CPUs away (the 1.99), and wastes cores, so traces under about 6,000 viewers use one loop.

## Treating the rivals fairly

None of the peers has a queue across machines, so one had to be added. Every doubt was resolved in their
favour: one perfect queue, merged demand, the shared store, immediate cancellation, and no polling delay
or pre-roll. They pay the same two network hops.

"Fetching in order" has two readings, so there are two policies. At 86% load on `browse`:

| Reading | Shipped 30 s look-ahead | Best look-ahead |
|---|---|---|
| All requests queued at once (`fifo`) | 10.6 s | 1.990 s |
| One request at a time (`fifo-serial`) | 6.4 s | 5.5 s |

With only the second, `deadline` (1.990 s) would seem 2.8 times better than the tuned rival. It is level.
The surprise under overload was that the strongest rival by stalled viewers is `fifo` with a long
look-ahead: seeks queue behind everyone's prefetch, which is admission control by accident.

## What the evaluation found

Each round used seeds that the tuning had not seen.

| Figure | First policy (3 seeds) | Final policy (5 seeds) |
|---|---|---|
| Rebuffer ratio, `browse` | 0.082% | 0.036% |
| Stalled viewers under overload, over the best rival's | 0.84 | 0.49 |
| Stalled viewers when workers vanish, over the best rival's | 1.00 | 0.86 |
| Highest mean load with no late segment, 100 workers | 0.96 | 1.11 |
| Played share of encode time at 145% load, over must-only `fifo` | 0.959 | 0.939 |

One check was itself wrong. The flooding session played a title whose opening counts as warm, so the
honest reference used 0.04 slots and every flooder "missed". It now plays past that stretch.

## Real and simulated runs of commit 3212737

Each trace ran on a local cluster of 10 single-slot fake workers at a cost of 1 s, and in the simulator. The 32-vCPU AMD EPYC
virtual machine was **shared and oversubscribed**, with a load average of 33 to 82. That lengthens real encodes, so the real load
is above the stated one. No run had a violation. [benchmarks.md](../docs/benchmarks.md#policy-comparison) has 100 workers and the rivals.

```sh
scripts/measure-load.sh "WORKLOAD --peak-load L --seconds S --seed N --workers 10" "--workers 10 --worker-slots 1"
playhead-bench trace WORKLOAD --peak-load L --seconds S --seed N --workers 10 | playhead-bench simulate --trace - --workers 10
```

| Workload, L, S, N | Figure | Real | Simulated |
|---|---|---|---|
| `browse`, 0.9, 80, 4101. Three workers are killed at 30 s and restarted at 60 s | Stalled viewers, of 14 | 0 | 0 |
| | Late must segments | 5 of 544 | 0 of 561 |
| | Cold seek wait p50, maximum | 1.26 s, 2.75 s | 0.97 s, 2.02 s |
| `scatter`, 1.4, 90, 4107. Mean load 1.28 | `played_encode_ratio` | 0.834 | 0.893 |
| | Over simulated `must-only` (target 0.95) | **0.92** | 0.98 |
| `scatter`, 1.05, 80, 4104. Mean load 0.87, so not saturated | `played_encode_ratio` | 0.721 | 0.731 |
| | Late must segments | 21 of 568 | 0 of 598 |
| `scatter`, 0.9, 80, 4105, `--fake-slow-ratio 0.1`. The 2 slow titles are in `--exclude-titles` | Late must segments | 0 of 458 | 0 of 458 |
| | Cold must wait p99 | 1.99 s | 1.96 s |
| `storm`, 0.9, 60, 4103, 2 gateways | Late must segments | 0 of 443 | 0 of 443 |
| | Cold must wait p99 | 2.02 s | 1.99 s |
| | Store reads for each segment and gateway | 1 | not modelled |
| `overload`, 1.5, 90, 4102 | Busy windows | 867 | 719 |
| | Stalled viewers, of 32 | 3 | 11 |
| | Late must segments | 105 of 719 | 179 of 773 |
| | Of those, begun after load fell below 1 | 0 | 0 |
| | Must wait p99 (19.9 s for simulated `must-only`) | 20.8 s | 12.9 s |
| `browse`, 0.9, 90, 4106. Mean load 0.85, two real runs | Background share of slot time | 2.1%, **1.6%** | 2.1% |
| | Late must segments | 5 of 689, 43 of 668 | 0 of 717 |

Ten workers have little margin: with 5% to 10% longer encodes, the simulator has 2 to 26 late segments for the first trace. In the
second run of the last trace, workers waited for a CPU for 29% of their CPU time. That is a load of about 1.1, at which the share yields.

A storm alone shows the encode count. 500 viewers jump to one cold position within 2 s and play until 12 s, with 4 KB segments.
Workers start 122 encodes and no hedge: 112 segments become ready, and the 10 slots are busy when the viewers leave. Each of two
gateways sends about 2,000 responses for 8 segments, from 8 store reads.

## Agreement with a real cluster at 3212737

In six 45 s traces of `browse --peak-load 0.9 --workers 20` with unsplit segments, on a 32-vCPU AMD EPYC virtual machine, the real
cold must wait p99 was 5% to 23% above the simulated one, and `played_encode_ratio` within 0.01. None was late. The host kept the CPUs
waiting for 14% to 36% of their time, which is not simulated. The longest of about 45 cold seeks was 2% to 41% above the simulated one.
