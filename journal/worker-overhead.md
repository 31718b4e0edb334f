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
