# The scheduling policy: what each idea gains

## The problem and the method

[scheduling-design.md](scheduling-design.md) describes the first version: least-slack order with preemption. In the
simulator its p99 cold must wait on `browse` at a peak load of 0.9 was 1.988 s, against a p99 encode time of 1.985 s. So the
main number was at its limit from the start, and so was that of `fifo` with a 4 s look-ahead (1.991 s). The rest of this
entry is about everything else: stalls, overload, faults, small pools and several shards.

Unless a row says otherwise, figures come from `playhead-bench simulate` with 100 single-slot workers, 2 shards, 1 s cost
and 300 s traces of seeds 1 to 3. Counts are sums over the seeds and quantiles are means. A load is the peak load. Pools of
20 and 4 workers use 6 and 12 seeds of 600 s. Commit c178ee8 has an environment switch for each variant. The rows were
measured while the policy changed, so compare within a row, not between rows. Current figures, on other seeds, are in
[docs/benchmarks.md](../docs/benchmarks.md).

## Preemption against idle slots

p99 cold must wait on `browse` at 0.9, with late segments in brackets:

| Workers | Suspend the victim (kept) | Kill the victim | No preemption | 1 slot kept idle | 3 slots kept idle |
|---|---|---|---|---|---|
| 100 | 1.994 s | 1.992 s | 2.006 s | 2.008 s | 2.007 s |
| 20 | 1.994 s | 1.994 s | 2.039 s | 2.053 s | 2.048 s |
| 4 | 2.490 s (5) | 2.503 s (5) | 2.930 s (19) | 2.894 s (15) | 2.507 s (12) |

Preemption matters in small pools. In a pool of 100 a slot is free every 10 ms anyway. At 25 ms cost, where the next claim is
prefetched, it gains more: 73 ms against 115 ms. The reserve variant is weak evidence: each shard counted a slot as idle
if it held none of that shard's claims, so with two shards the reserve rarely took effect in the larger pools. Suspension
gains little over killing, except that the background share survives (2.2% of slot time against 1.8%).

Two failures came from discarding progress:
- With killing, and must work allowed to preempt must work, overdue claims displaced each other: one wait was 52 s. Must
  work is now never a victim.
- A suspended job that becomes urgent is released, to restart elsewhere (longest wait 2.04 s against 2.69 s). At 25 ms cost
  with 8 shards this wasted 13% of the slot time, which made more jobs urgent: p99 stuck at 265 ms. A restart must now gain
  150 ms. p99 is 74 ms.

## One idea at a time

| Idea | Workload | Without | With | Kept |
|---|---|---|---|---|
| Cancel abandoned work | `browse` 1.15 | 954 late, p99 3.70 s | 0 late, 2.26 s | yes |
| Learned cost, least-slack order | `browse` 1.15 | 483 late, p99 3.11 s | 0 late, 2.26 s | yes |
| | `browse` 0.9 | longest wait 2.57 s | 2.04 s | |
| Cost factor for each title | `scatter` 0.9, 10% slow titles | 104 late, rebuffer 0.034% | 100 late, 0.031% | yes: hedging needs it |
| Worker speed: no urgent pushes to slow workers | `scatter` 0.9, 10% of workers 1.5x slower | 5 late, p99 2.13 s | 0 late, 1.99 s | yes |
| Hedge overdue encodes | `scatter` 0.9, 2% of workers 8x slower | 114 late, p99 4.35 s | 36 late, 2.26 s | yes |
| Reclaim urgent work after 0.4 s of silence | `scatter` 0.9, 5% paused five times | 13 late at 5 s, 3 at 1.2 s | 1 late | yes |
| Look-ahead never outranks must work | `browse` 1.15 | 346 late | 0 late | yes |
| Playing viewers before starting ones | `overload` 1.5 | 916 stalled viewers, rebuffer 5.8%, 24,846 late, seek p99 5.5 s | 153, 0.054%, 4,201 late, **17.6 s** | yes |
| A stall or rendition switch keeps admission | `overload` 1.5 | rebuffer 0.68% | 0.07% | yes |
| Stricter admission in sustained overload | `overload` 1.5 | 155 stalled, seek p99 17.2 s | 109 stalled, 19.1 s | yes |
| Credit for each waiting viewer | 200 viewers on one moment during `overload`, seed 1 | their seek p99 15.3 s | 1.1 s | yes |
| Cheap renditions first in overload | `overload` 1.5 | 4,231 late, seek p99 18.5 s | 4,331 late, 20.1 s | no |
| Look-ahead by seek rate | `browse` 0.9 | rebuffer 0.081% | 0.029% | yes |
| | 30% of workers lost for 30 s | 28 late, 154 stalled | 3 late, 118 stalled | |
| | `overload` 1.5 | 6,071 late | 4,251 late | |
| Background work on openings first | `browse` 0.9 and 0.5 | 14,975 and 6,437 cold waits | 14,998 and 6,456 | no |
| Runs of segments, fake encoder | `browse` 0.9 | 14,975 cold waits | 16,134 | only for ffmpeg |

Notes:
- **Worker speed and hedging** needed slow machines, which were a three-line local change to the simulator. Steering did
  not help with the 8x slower workers (35 late against 36). The likely reason is that hedges cancel their encodes, so they
  report few samples.
- **Admission control is a trade.** In overload someone must wait. Serving in order of arrival makes every viewer stall a
  little. Serving playing viewers first makes only those who seek wait, three times as long.
- **The stricter floor latched** when it started after 2 s of queueing: it lengthened the queue that it was watching, and
  made 101 segments late at a load of 1.1. It now starts after 5 s. With 8 shards, those that had not reached it took
  the slots of those that had (p99 22 s against 18 s with one shard), so workers relay the state (19.9 s).
- **Look-ahead by seek rate** was expected to gain nothing in steady traffic, and the wait indeed does not move. But equal
  look-ahead for all was a poor use of the spare 10%, and probably put the end of the ready range where 10 s skips land. A
  buffered second costs waste in proportion to the seek rate, so depth for the steadiest viewers buys the most buffer. The
  steeper the discount, the better: exponents 0, 1, 2 and 3 gave 0.080%, 0.033%, 0.024% and 0.024%. Applied to stock
  players it raised their rebuffer ratio from 0.04% to 0.18%, so they are exempt.
- **A lower p99 that was refused.** Guaranteeing no look-ahead instead of 2 s gave a p99 of 1.967 s against 1.993 s, but
  only by making 54% more segments cold, with short waits. No viewer waits less.
- **Openings.** Half of the plays start at the opening and encode it anyway. Common seek targets were not tried: the
  workloads have none, and the first viewer of a target leaves it ready for good.
- **Runs** save nothing with the fake encoder and commit work too early. With ffmpeg they save process start and decoding.
  Distance from the keyframe is not in the cost model: the scheduler does not know the keyframes. Runs end at multiples of
  10 s, and the title's factor absorbs the rest. A viewer without a background window got one-segment runs at the end of
  the soon window (1.84 times the CPU of a whole-file encode), so ten segments now accumulate there first.
- **A rate limit for each viewer** in the scheduler was removed: the gateway has one, and it knows the session.

## Several shards as one queue

With 8 shards. "Poll" asks every shard for its queue slack when a long encode ends. "Announce" tells every shard when one
starts. "Limit" lets a shard decline a request if the worker has overestimated its urgency.

| Variant | `browse` 0.9, cold waits | `browse` 1.1, p99 | `overload`, stalled viewers |
|---|---|---|---|
| One shard | 14,415 | 1.962 s | 112 |
| Heartbeats only | 14,694 | 2.141 s | 268 |
| Limit | 14,528 | 1.991 s | 111 |
| Poll and limit | 14,443 | 1.968 s | 122 |
| Poll and announce | 14,418 | 1.969 s | 118 |
| Poll (kept) | 14,423 | not run | 113 |

A wrong guess cost the most time here. Cold waits rose with the shard count (14,431 with one, 18,087 with eight), and stale
hints looked like the cause, so "limit" was built. It changed nothing. A log of one worker showed that it never requested
work at all: it held a suspended background job, resumed it whenever its slot was free, and lost the slot to whichever
shard pushed first. A background job is now released after 5 s of suspension.

Without the prefetched claim, 25 ms encodes and 3 ms round trips give a p99 of 334 ms instead of 73 ms. Batched
requests ([worker-overhead.md](worker-overhead.md)) leave the steady state at 73 to 75 ms, but cost latency while there is no
look-ahead yet: in the first 10 s of a trace, p99 is 160 to 210 ms with 4 shards. With 8 shards on only 20 workers, p99
over a 60 s trace rose from 74 ms to 366 ms. The simulator does not model the CPU time that batches save.

## Background admission

Round robin gave a watched title a turn every 150 s at 100 workers, while its window was reported as accepted. The share
cannot give 130 titles a turn every minute, so some must be told to wait. Sending gateways a list of titles would grow
with the audience. Turns now follow the title hashes around a ring, so the waiting titles are one arc: eight bytes.
An admitted title now waits at most 46 s, and any title 144 s. Repeating a turn whose claim was cancelled cut that to
126 s, which did not justify the extra state.

## One hedge at a time, not one in all

A segment first had a flag that allowed one hedge. Reading the code showed the fault: if that hedge was released, failed, lost
its worker or could not publish, the segment depended on its first claim again. A worker that is cut off from the store still sends
heartbeats, so that claim lasts until the 60 s publish timeout. `TestALostHedgeIsReplaced` failed in all four cases. Now a segment
with one lease can always be hedged. Simulated storms still make at most two attempts at a segment. Over five seeds, stalled
viewers went from 64 to 69 when workers vanish and from 108 to 116 under overload. Whether that is noise was not tested.

## On a real cluster

Ten single-slot workers, 4,096-byte segments and 120 s traces of seed 2001, on a 32-core machine that other work kept
oversubscribed. That lengthens encodes, so the real load is above the stated one. The faults were a worker paused for 30 s, a
shard killed, the other paused for 10 s, both killed, and SIGTERM for a shard and a worker.

| Run | Load average of the machine | Late | Cold must wait p99 | Rebuffer | Stalled viewers |
|---|---|---|---|---|---|
| `scatter` 0.8, simulated without faults | | 0 | 2.02 s | 0.008% | 1 |
| real, with faults | 46 | 0 | 2.25 s | 0.001% | 1 |
| real, with faults | 82 | 10 | 3.13 s | 0.011% | not recorded |
| `overload` 1.5, simulated | | 72 | 13.2 s | 0.113% | 3 |
| real | 46 | 96 | 19.8 s | 0.116% | 3 |
| real | 82 | 146 | 20.1 s | 0.180% | 4 |

At a load average of 82, segments were also late in the unscored seconds before the first fault. In overload the stalls agree
with the simulator and the wait does not. It was not repeated on a quiet machine.

## The rebuffer target is missed

The target is 0.01%; `browse` gives about 0.03% and `scatter` 0.02%. The viewer model starts to play as soon as the segment
at the playhead arrives, even if 1 ms of it is left, and then stalls for the next. Fetching only must windows on a
half-idle pool still gives 0.015%. Holding the first segment after a seek until the next is ready or 2 s are buffered gave
0.002% on both workloads, with the same p99 and a median seek wait 30 ms longer. That only renames a stall as a seek wait
and withholds a ready segment, so the server does not do it. It is the player's decision; `--start-buffer` models it.
