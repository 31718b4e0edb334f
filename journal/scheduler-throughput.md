# Scheduler throughput

## The problem

The scheduler tier should hold 200,000 viewers and 1,000 worker connections on 8 cores, and hand out 60,000 claims/s with a
p99 under 10 ms from demand to claim. The rate is met. **The p99 is missed: 72 to 112 ms, with a median of 1 ms.**

`playhead-bench scheduler` runs production shards, routers and workers over loopback TCP. It is the hardest case for the
protocol: slots are free, so every claim is one pushed message and one report, and nothing is batched. The store is an
in-memory double, so decoding its event stream is not counted.

## Results

The command was [removed](line-count.md). Commit 49f5527f is the last that has it.

```sh
taskset -c 8-31 playhead-bench scheduler --shards N --duration 12s
```

This confines all schedulers to 8 cores of a 32-vCPU AMD EPYC virtual machine. It offers 60,000 claims/s from
200,000 viewers to 1,000 workers, with no store and no encodes.

| Schedulers | Claims/s | Demand to claim, p50 | p99 | Cores | Memory |
|---|---|---|---|---|---|
| 1 | 49,700 | saturated | | 5.1 | 1.6 GB |
| 2 | 60,000 | 0.8 to 1.4 ms | 72 to 112 ms | 6.0 | 1.7 GB |
| 4 | 60,000 | 1.3 to 2.5 ms | 79 to 98 ms | 6.3 | 2.2 GB |
| 8 | 60,000 | 6.4 ms | 136 ms | 5.9 | 3.2 GB |

Ranges cover three runs; other figures are from one. Four schedulers also sustain 100,000 claims/s. With 50,000 viewers and 25,000
claims/s, two schedulers have a p99 of 5.7 ms.

## Roofline

At 60,000 claims/s, 8 cores allow 133 microseconds per claim. A profile of one of four shards, per claim:

| Part | Microseconds |
|---|---|
| The core: 1.67 demand statements, a claim, a report and a store event | 16 |
| System calls | 29 |
| gRPC, protocol buffers, the Go scheduler and the collector | about 50 |

With one message each way, the floor on the measured machine is about 45 microseconds, or 2.7 cores. The tier uses 6.

## What was tried

| Change | Before | After |
|---|---|---|
| Reports and store events go through one goroutine in batches, instead of each taking the mutex | 1 shard: 7,700 claims/s | 36,000 to 43,000 |
| The same, 2 shards | p99 104 ms | 109 ms: no gain |
| `GOGC=800`, 2 and 4 shards | p99 109 ms, 105 to 262 ms | 74 ms, 14 ms, with 3 GB. The 10 s window held hardly any collection |
| `GOGC=400` and batched requests together | 1 shard: 43,000 claims/s; 8 shards: 45,000 | 49,700 and 60,000 |
| Twice as many Go processors as cores, 2 and 4 shards | p99 72 to 112 ms, 79 to 98 ms | 55 ms, 57 to 88 ms. Not in the table: it is a deployment setting |

## Three collapses that the benchmark found

Each was worse than a slow p99, because the tier stayed down.

1. **Heartbeats queued behind demand.** A gateway restated 12,500 viewers, its heartbeat waited behind them, and after 0.6 s it
   declared the shard dead and restated everything again. On a busy machine the tier made 5,900 claims/s. A shard now answers
   any batch with its state, so progress is proof of life.
2. **A mutex convoy.** The goroutine with the store's events got one turn at the mutex in a thousand, behind the workers.
3. **A tick that scanned every lease.** With store events delayed, leases accumulated, and looking for overdue ones took 4.1 s
   of every 6 s under the mutex. An election in the store would do the same. A tick now checks four leases per slot.

## The tail is mostly garbage collection

It shrinks with the heap (5.7 ms with 50,000 viewers and 25,000 claims/s), and stays at 23 to 39 ms with half the claims and the
same viewers. To test the cause, one shard of the two-shard configuration ran alternately with and without its collector. The
machine was oversubscribed (load average 35 to 53), so only the differences count.

```sh
GOGC=400 GODEBUG=gctrace=1 taskset -c 4-11 playhead-bench scheduler --shards 1 --shard-cores 4 \
    --workers 500 --viewers 100000 --claims-per-second 30000 --duration 12s
```

| `GOGC` | p50, two runs | p99 | p99.9 | Memory after 20 s |
|---|---|---|---|---|
| 400 | 1.8 ms, 2.4 ms | 365 ms, 250 ms | 478 ms, 487 ms | 0.8 GB |
| off | 8.4 ms, 1.4 ms | 91 ms, 28 ms | 125 ms, 66 ms | 2.0 GB |

- The shard allocates 100 MB/s over a live heap of 145 MB. Every 5.3 s it marks for 194 to 346 ms: about 5% of the time, so the
  p99 falls inside a mark phase.
- Stop-the-world pauses are at most 4 ms. Most of the marking is assists, 318 to 568 ms of CPU a cycle, which run on the
  goroutines that allocate, and so on the claim path.
- The load generator also marks, for 10 to 55 ms every 5.3 s, and its delays count in the latency. These runs cannot separate that
  from the other work on the machine, so they do not show that the tier would meet 10 ms without collections.

No setting is a safe fix. Marking for under 1% of the time needs five times the interval, or about 3 GB a shard, and would only
move the same delays to p99.9.

## What remains

Each viewer here has its own title, in about ten small objects with pointers. The next steps would be index-based storage for
viewers and titles, decoding demand without allocation, and a plain framed TCP stream for workers. None was tried.

## After runs, the cost model and admission

The benchmark first measured no claims at all: the end of a full soon window now accumulates into runs. Its window is now 24 s.
Three alternating runs with two shards on an otherwise idle machine, the last pair on a contended host:

| Version | Claims/s | Cores | p99 | Memory |
|---|---|---|---|---|
| 3212737 | 60,000 | 6.24, 5.82, 5.75 | 111, 71, 159 ms | 1.6 to 1.7 GB |
| Now | 60,000 | 6.24, 6.02, 5.71 | 171, 124, 201 ms | 1.8 to 1.9 GB |

The cost model is 1.4% of a shard's CPU time, so it was left alone. The longer tail was not investigated; the larger heap is the likely cause.
