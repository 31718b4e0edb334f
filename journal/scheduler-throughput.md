# Scheduler throughput

## The problem

The scheduler tier should hold 200,000 viewers and 1,000 worker connections on 8 cores, and hand out 60,000 claims/s with a
p99 under 10 ms from demand to claim. The rate is met. **The p99 is missed: 72 to 112 ms, with a median of 1 ms.**
[docs/scheduling.md](../docs/scheduling.md#shards) has the table.

`playhead-bench scheduler` runs production shards, routers and workers over loopback TCP. It is the hardest case for the
protocol: slots are free, so every claim is one pushed message and one report, and nothing is batched. The store is an
in-memory double, so decoding its event stream is not counted.

## Roofline

At 60,000 claims/s, 8 cores allow 133 microseconds per claim. A profile of one of four shards, per claim:

| Part | Microseconds |
|---|---|
| The core: 1.67 demand statements, a claim, a report and a store event | 16 |
| System calls | 29 |
| gRPC, protocol buffers, the Go scheduler and the collector | about 50 |

With one message each way, the floor on this machine is about 45 microseconds, or 2.7 cores. The tier uses 6.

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

## What remains

The tail is most likely garbage collection: it shrinks with the heap (5.7 ms with 50,000 viewers and 25,000 claims/s), stays at
23 to 39 ms with half the claims and the same viewers, and fell to 14 ms in the best run with `GOGC=800`. No execution trace
confirms it. Each viewer here has its own title, in about ten small objects with pointers. Marking them competes with a tier that
already uses 6 of its 8 cores. The next steps would be index-based storage for viewers and titles, decoding demand without
allocation, and a plain framed TCP stream for workers. None was tried.
