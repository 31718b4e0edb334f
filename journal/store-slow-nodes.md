# A store node is left out by the time that it has cost

## The problem

After [store-grants.md](store-grants.md), five rules decided whether a node gets shards: 400 ms of silence, 200 ms if the voter was idle,
a gain of 1.5 for 3 s, a gain of 3 for 0.4 s, and an exemption for a new leader. A stall of 200 ms at 70% load left a live node out
in 3 of 20 runs. The idle rule could not be removed, because it was also what caught a slow follower: that node's inbound queue spread its
heartbeats 300 ms apart, and its reports of its own speed came only in answer to them. A paused node delayed publishes by 0.7 to 0.95 s.

## The design

- Nodes push their load to their peers, 25 times a second, so a full inbound link delays no report. A push answers no heartbeat.
- Each voter sums the time that a node has cost: the age of its state beyond that of the first f + 1 nodes, and a share of the time for
  which the store would be faster without it. At 280 ms the node is left out. A stall of 200 ms makes a state 240 ms old at most, so a lower
  limit would not pass that test, and **a pause cannot cost as little as 0.2 s**.
- A leader's speed includes the consensus bytes that the others receive. Counting at the sender would count what gRPC only buffers.

## What each change gained

Slowest publish of each run in virtual time: nine nodes, links of 5 MB/s, round trips of 10 ms, 30% load. A healthy publish takes 45 ms.
Each row includes those above it.

| Change | Follower at a tenth of its speed | Paused leader |
|---|---|---|
| The sum, with a share of 1 - 1.5/gain and speeds averaged over 200 ms. Followers halve their timeout for a leader that is left out | 0.72-1.19 s (6 runs) | 0.63-1.04 s (6) |
| Speeds over 120 ms, a stale speed still counts, and grants start at 256 KiB instead of 1 MiB | 0.78-0.92 s (8) | 0.53-1.10 s (8) |
| A node that has yielded to a rival drops its own pre-votes | 0.73-1.00 s (60) | 0.52-0.69 s (30) |
| A share of 1 - (1.5/gain)² | 0.54-0.99 s (80) | |
| The idle speed is a floor instead of a summand: no gain | 0.59-0.97 s (80) | |
| Writes count as slow from 100 ms instead of 150 | 0.49-0.75 s (30) | |

Leaving a node out repeats all uploads in progress, and that burst delayed the election beyond its time slots, so two candidates split the votes.

In the consensus simulation, a leader that cannot receive stopped commits for 1.44 s, and for up to 2.06 s in 301 seeds, over the test's limit of 2 s.
Dropping pre-votes made that 2.16 s. Not yielding to the failed leader gave 2.00 s. Taking its pre-vote as proof that it has stepped down gave 0.97 and 1.56 s.

With five real processes, of which two are paused (`BenchmarkFailure`), the code before these changes had maxima of 0.56 to 0.59 s with
the leader, and 0.29 to 0.35 s without. The second figure came from the idle rule, and should now be about 50 ms higher. That was not measured.

**Pushing whole states cost a CPU-limited leader 1%:** 84.7 to 85.6% of the roofline, against a limit of 85%. Pushing only the load, together with dropping
Raft's repeated acknowledgements, gives 85.1 to 86.7% in 30 runs, which is still a small margin.

## Faults that new tests and repeated runs found

- **Reads starved publishes.** A grant waits in the outbound queue that reads build, 55 ms, which is over the writes' target of 40 ms. Their
  limit fell to its minimum of 256 KiB, or 4 MB/s. All earlier tests had links of 5 MB/s, which hid that. At a quarter of the real rates,
  publishes fell to half and k to 2. Writes now always get 1.5 times the reads' bytes in transit. One-way delays would be exact, but need a clock
  offset for each client, and on shared processors the direction with the higher target would still take everything. They were not built.
- **After a stall of all links, one node got every object.** Each upload had fallen back to a coordinator, and took the first node that answered.
  In one of two runs, the next 5 s committed a fifth of the capacity. An upload now falls back only while some node can commit.
- **Congestion caused hedges of reads.** One successful hedge marked a queued call as overdue, so its node counted as stalled, and further hedges were free:
  1,300 in a second, against a budget of 200. The nodes' queues also stayed uneven. 2 of 28 runs had a window below 85%. Queued calls are no longer overdue,
  and reads join the shortest queues. The lowest of 60 windows then had 94%. The two changes were not measured apart.

## Two nodes destroyed at full load

`TestReadsAndRepairsCauseNoLatePublish -scale-divisor 1`, one run each: 800 workers publish 250 MB/s, 8 gateways read as fast as they can,
and the leader and a follower are destroyed and replaced. Disks take no time. Viewers who jump to one moment cost one read on each gateway.

| Publish latency, p50 and maximum | Links of 125 MB/s | Processors of 200 MB/s |
|---|---|---|
| Reads of about 850 or 930 MB/s | 0.29, 0.35 s | 0.26, 0.33 s |
| Two nodes killed during those reads | 0.30, 0.91 s | 0.30, 0.89 s |
| They return empty | 0.29, 0.40 s | 0.31, 0.39 s |
| The reads end, and the repair runs | 0.06, 0.35 s | 0.05, 0.34 s |

A publish crosses the reads' queue five times. Nothing is repaired while reads saturate the nodes.

## Review of the earlier test changes

| Change | Verdict |
|---|---|
| Slow follower: 1.5 s instead of 1 s | The system was at fault. The limit is 1 s again |
| Recovery at 10% load instead of 30% | Partly right. Workers hold 7.2 to 8.4 s of capacity, which needs over 10 s at 30% even at the roofline. With a bad node they hold 4.6 s. The load now follows the measured backlog: 30% there, and 10 to 13% elsewhere |
| Goodput over 15 s instead of 5 s | Right. 30 runs over 5 s gave 10.75 to 13.0 MB/s on a link of 12.5, so the window's own error is near the margin |
| `collapse_test.go` in virtual time | Right for CI: at a load average of 65 on 32 cores, even its control at 10% load commits nothing in real time. `-real-time` runs the original, which passes one case at a time at a load average of 50. `TestStallOfAllLinksDoesNotLowerK` is a stricter stall case |

## Saturated publishes of 4 KB

The extra allowance for small writes had not been measured. Three alternating runs of `BenchmarkThroughput`, with files in memory, at load averages of 97 to 176 on 32 cores:

| | Publishes a second | The store's CPU for each |
|---|---|---|
| f3079a9 | 20,900, 17,900, 15,300 | 271, 266, 237 µs |
| With grants and the allowance | 25,100, 19,600, 13,100 | 239, 223, 205 µs |

Only the CPU times mean much. Another machine, whose host was busy, gave 38,800 to 52,100 a second, but no figure for f3079a9, whose benchmark
waits for a store that it has not created. So the 68,000 of f3079a9 on an idle machine is not confirmed.

## Hedging

Reads of shards now take their delay and their credit from `hedge.Policy`. The fan-out itself stays: it needs k of n answers from different nodes,
without a goroutine for each. The delay lost its deviation term.
