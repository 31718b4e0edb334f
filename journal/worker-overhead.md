# What a worker spends besides encoding

## The problem

The simulator gave a cold must wait p99 of 0.06 s for `scatter` at a 24 ms cost and 88% load. The first run on real
machines gave 0.83 s at 85%. The waits rose and fell with the load of each 5 s interval, so the workers were saturated.

The set-up for every figure here: 100 single-core virtual machines with one worker each, 5 store nodes, 2 schedulers,
2 gateways, 6,250 viewers for 60 s, 4,096-byte segments, one run for each row. The network runs through a user-space tunnel
on the same core.

A CPU profile of the worker showed nothing: 97% was the encode. The cost was outside the process, in the kernel, the
tunnel and the hypervisor. A loop that only computes measured it:

| What else runs on the machine | Share of the core that the loop gets |
|---|---|
| Nothing (the roofline) | 95.3% |
| An idle worker | 93.1% |
| (The encode itself, in the first run) | about 86% |

A worker made about 85 round trips a second for 37 segments, so each took about 0.85 ms of its core. At a 1 s cost that is
0.2%. At 23 ms it is the whole margin.

## What was tried

Each row includes those above it. Load is 0.855, except 0.848 in the first row.

| Change | Cold wait p50 | p99 | Messages a worker sends each second |
|---|---|---|---|
| None | 0.71 s | 0.83 s | not counted |
| Request 125 ms of claims at once, lease heartbeats every 200 ms, start publishes on a shared 100 ms tick | 0.27 s | 0.47 s | 28 to schedulers, 32 to the store |
| Hold a batched request 3 ms and its response 20 ms; refuse pushes while a shard has overdue work | 0.15 s | 0.30 s | 18 and 16 |
| Refuse pushes below 500 ms of queue slack | 0.14 s | 0.30 s | not counted |
| **Refuse pushes below 100 ms of queue slack** | 0.15 s | 0.33 s | not counted |

- **Wrong guess: goroutines that wake together send together.** On one core the sender ran after each of them, so 2,445
  publishes still took 2,100 messages. The explicit 3 ms delay fixed that.
- **Pushes form a barrier at zero slack.** When the queue's slack is near zero, every segment crosses zero and is pushed on
  its own. That costs about 2% of the core, which is what the cluster needed to get ahead, so it stayed there.
- **Refusing pushes for longer passes the barrier and hurts seeks.** In the last 20 s, when load fell below 0.85, p99 was
  0.27 to 0.30 s with the 500 ms threshold, because one batch took all segments of a seek. It was 0.17 to 0.21 s with 100 ms.
  The whole-run difference between these two rows is within what one run can show.
- Sharing one timer among the store connections gains 0.8% of the core by itself (94.7% to 95.6% and 95.3% to 96.0% in a
  test program with seven 100 ms timers).

## What is left

These machines carry about 86.5% must load, beside the 2.2% that background work is guaranteed. A cold wait under
250 ms needs the load a point or two below that. Claims of more than 62 ms are never batched, so none of this touches
real video.

Batching has a price where round trips are cheap. It raised the simulated all-cold p99 from 0.06 s to 0.17 s until look-ahead builds
up, and it is the likely cause of 0.93 s against the baseline's 0.87 s in a 15 s run of 12 workers on one machine.

## Fixed batches were a regression on one machine

`scatter --peak-load 0.88 --workers 16 --fake-cost 25ms --seconds 50 --seed 8801`, 4,096 bytes, on an otherwise idle 32-vCPU
virtual machine, had a p99 of 0.64 to 0.69 s against about 0.4 s for c55b990. Slot time was 1.15 times the encode cost, so the
slots were full at a load of 0.88, no look-ahead built up, and admission made some newcomers wait for seconds.

One run each. The first three rows cover the first 20 s; the others cover 15 s, on a later commit and another machine.

| Variant | Slot time over cost | p50 | p99 |
|---|---|---|---|
| 125 ms batches and refused pushes, without the publish timers | 1.156 | 0.31 s | 0.50 s |
| No batches | 1.150 | 0.19 s | 0.32 s |
| **Batches of half the time by which the queue is overdue, at least 20 ms; no push is refused** | 1.151 | 0.22 s | 0.59 s |
| The same | 1.136 | 0.16 s | 0.26 s |
| And the fake encoder yields every 8 ms | 1.125 | 0.10 s | 0.23 s |
| And **the next job's goroutine starts after that of the publish** | 1.084 | 0.05 s | 0.17 s |
| And `GOMAXPROCS=3` | 1.086 | 0.05 s | 0.16 s |
| The new order without the yields, with `GOGC=800` | 1.089 | 0.06 s | 0.19 s |

- **Wrong guess: batching was the main cause.** It doubles the simulated p99 (0.124 s against 0.062 s), but the real cause was an
  idle slot between two encodes. Go runs the goroutine that was started last on the current thread. That was the publish, so the encode
  waited about 1 ms for it or for another thread to wake.
- **Wrong guess: preemption of the fake encoder's locked thread.** Avoiding it (7eab7aa) gained about 1%, and was reverted.
- Backlog batches gain nothing here. They stay for machines on which a round trip costs 0.85 ms, where they were not measured again.

Three alternating runs of all 50 s: 0.442, 0.396 and 0.395 s for c55b990; 0.151, 0.112 and 0.128 s with the two changes in bold.

10,000 `browse` viewers on 16 workers had a p99 of 0.08 to 0.11 s at a 1.5 ms cost (load 0.58, first 15 s). At 2 ms (load 0.78, before the
new order) the machine was saturated: 1.9 to 4.6 s for c55b990, and 9 to 12 s now, because newcomers wait for admission. p50 fell from over 1.1 s to 0.5 s.
Three later runs of 30 s at 1.5 ms gave 0.079, 17.2 and 18.4 s. In the last two, the machine's CPUs waited 291 and 332 s for their host, against 6 s.
