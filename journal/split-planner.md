# Late arrivals, the planner of splits, and reserved workers

## Problem

On 100 simulated workers with the reference archive's costs at 0.89, the cold p99 was 2.3 s. About 10 waits in a run were late, most in the first 15 s.
The target was 2.0 s and 20 late waits in 8 runs. **It is missed.**

All figures are simulated with `--hardware resident`, 4 schedulers, 2 gateways and 150 s, unless stated. "Early" counts the late waits of the first 15 s in 8 runs,
as a mean of 16 to 32 seeds. It differs by about 10 by chance. Seeds below 50 were used for tuning.

## Why arrivals are late

The cluster is full for the first 30 s, although `load` is 0.89. That measure counts only the encode of each segment, and a new viewer has no run yet.
Shares of the slot time, in percent:

| Seconds | Must output | Look-ahead output | Pre-roll of runs and first parts | Pre-roll of further parts | Cancelled |
|---|---|---|---|---|---|
| 0 to 3 | 35 | 5 | 15 | 15 | 10 |
| 6 to 9 | 36 | 27 | 18 | 6 | 10 |
| 12 to 15 | 19 | 47 | 17 | 5 | 11 |
| From 27 | 7 | 71 | 6 | 5 | 8 |

A play pays 5.4 pre-rolls: three segments, their further parts, and the first look-ahead run. So the queue lags, and the scheduler stops splitting.
The late waits then spend little time in the queue. They are whole segments, estimated at 1.3 to 2.5 s, that take up to twice as long.

More splitting does not help, because it lengthens the lag. A penalty for the probability of lateness gave 420 to 1,300 early waits instead of 77:
time in the queue made it split more, which made the queue longer.

## Options

| Change | Early | Cold p99 |
|---|---|---|
| None | 77 | 2.32 s |
| `MinWaitTarget` 1 s, or 0.5 s | 75, 113 | 2.46, 2.45 s |
| Wait exponent 7 instead of 5 | 112 | 2.45 s |
| A: a dynamic program over the penalty of each part | 72 | 2.36 s |
| A, and the background share yields to a lag | 72 | 2.39 s |
| A, with true title costs (an oracle) | 66 | 2.31 s |
| A, with true worker speeds (an oracle) | 63 | 2.29 s |
| A with all three, and cheap parts on slow workers | 51 | 2.25 s |
| The same, and look-ahead preempts only work with 6 s of slack | 60 | |
| The same as 51, at loads of 0.8 and 0.7, with fewer restarts of runs | 33, 18 | |
| A, priors for the cost factors, and constants from an evolution strategy | 53 to 66 | 2.19 to 2.3 s |

Each change alone is within or near chance. Priors, and learning a worker's speed from every segment of a run, cut the share of waits over 2 s by a fifth.

**The floor.** At a load of 0.3, with ten times the weight for waits, the p99 is 2.03 s. With true speeds and costs it is 1.90 s. So no policy of this kind reaches
2.0 s at 0.89. It needs a faster decode, segments that start at keyframes, or threads.

**Unplayed slot time** is mostly look-ahead with much slack, which must work preempts at once. It is not what makes arrivals late, and was not reduced.

**Not built:** claims that cross a segment's end, so that a last part continues as the next segment and as the look-ahead run. They would save about 1.7 of the
5.4 pre-rolls, or 8% of the slot time of the first 15 s. The row for a load of 0.8 suggests that this removes another third of the early waits.

## Wrong turns

- The first tuning used only 100 workers. It raised the p99 on 29 fake workers from 1.56 to 1.96 s, because two seeks then lowered the weight. Hence `SeekSlotCount`.
- The second used only real costs. With the fake encoder on noisy machines, early waits rose from 2 to 11. `FullWaitWeight` trades those against the real costs. As a floor that also held during a lag, it raised the p99 on 26 workers to 3.0 s.
- The sum of penalties makes the first part a quarter shorter than the last. That is right with stragglers, and wrong without, so `balanceLastPart` depends on them.
- For a while, constants were searched for that pass the simulated tests. The one set that passed the exact bounds was worse on 26 workers than the old policy, and was dropped.

## Reserved workers

The simulator has `--large-workers`: four cores each, where four threads are 2.8 times as fast. Four of them among 100 slots first made the p99 worse, 2.34 to 2.43 s,
as did exclusive claims on a worker that had other must work. One claim at a time removed that. The worker still gives threads to other must work that
it pulls in a full cluster. Forbidding that gained another 4%, but a worker does not know that it is reserved.

## Result

Seeds from 5001, which were used for nothing else. The old policy is that of 30b67723. Late waits are summed over the runs: first 15 s + later.

| Workload | Runs | Old p99, late | New p99, late |
|---|---|---|---|
| `scatter` at 0.89 | 8 | 2.37 s, 93 + 14 | 2.24 s, 48 + 8 |
| `browse` at 0.89 | 8 | 2.46 s, 31 + 45 | 2.41 s, 25 + 23 |
| `scatter`, 5% of the workers paused for 30 s | 8 | 2.35 s, 93 + 13 | 2.24 s, 48 + 8 |
| `scatter` on 26 workers, 2 schedulers | 8 | 2.73 s, 67 + 15 | 2.70 s, 38 + 14 |
| `storm` on 50 workers | 4 | 2.63 s, 43 + 7 | 2.43 s, 26 + 3 |
| `scatter` at 0.7 on 29 workers, with kills and pauses | 8 | 2.61 s, 11 + 11 | 2.77 s, 9 + 12 |
| `scatter`, with 16 of the 100 slots on four large workers | 8 | Not run | 2.35 s, 85 + 28 |

`scatter` and `browse` also have 25 and 19% fewer cold waits, because look-ahead is late less often. `arrivals` at 1.5 on 20 workers rebuffers 0.40% instead of 0.44%.

**Large workers do not help the reference archive at 0.89**: the same cores as single workers do better. They are for sources whose pre-roll exceeds the deadline.

## A second search, without a gain

Simulated as above, on 10 to 40 seeds. From 4 to 12 s, 5% of the slot time is the pre-roll of look-ahead work that is claimed a second time, so I expected fewer restarts to help.
Late waits are for 8 runs. Only pairs within a row share their seeds, and **none of these was kept**.

| Change | Cold p99, s | Late waits |
|---|---|---|
| Takeovers and duplicates that look-ahead work can preempt | 2.28 to 2.26 | 76 to 68 |
| The same, but only must work can; up to three copies, also of later parts | 2.27 to 2.21 | 57 to 65 |
| Workers keep a suspended run longer, and no allowance for its suspension | 2.27 to 2.23 | 70 to 70 |
| Most of that, and a wait exponent of 8 around 1.6 s | 2.25 to 2.20 | 74 to 79 |
| The same on 26 workers | 2.56 to 2.59 | 68 to 76 |
| All of these, and a weight that falls with the slack of the look-ahead queue | 2.25 to 2.18 | 74 to 99 |

Each gain in the p99 costs late arrivals, while [3% less CPU time](unchanged-frames.md) improves both. Of the waits over 2 s after the first 30 s, three quarters are parts
that were planned with a high weight, and most of those have a pre-roll that no policy shortens.

## Whole segments in an idle cluster

Beside originals, at a must load of 0.22, 100 machines had a cold p99 of 2.4 to 3.0 s, against 1.4 s for encodes alone at 0.89. The first guess was parts that share a core
with remuxes. But 30 of the 32 slowest segments had no join, and those that I read had no queue stage: they were whole look-ahead claims.
A viewer's requests can overtake the demand of its seek. They then
count as look-ahead work, which a full cluster leaves queued, and an idle one starts at once. The rule that split such a claim had been [deleted](scheduler-ablation.md), because
every scenario of the ablation was loaded and had no delay.

| `scatter` at 0.22 on 100 workers, 10 seeds | Cold p99 | Late waits in 8 runs |
|---|---|---|
| Demand arrives first | 2.20 s | 4 |
| `--demand-delay 20ms` | 3.26 s | 30 |
| **The same, and a seek restarts a new claim in parts while slots are spare** | 2.29 s | 4 |

At 0.7 with that delay, five seeds went from 2.30 to 2.13 s. Without the conditions on the claim's age and on spare slots, two bounded tests exceeded their bounds
(15 late waits for 12, and 4 for 3). The change has not run on machines.

At 0e2a6fe3, seeds 6001 to 6008, which were used for nothing else, give 2.22 s with 80 + 5 late waits on `scatter`, and 2.23 s with 80 + 4 with 5% of the workers paused.
`browse` gives 2.38 s with 35 + 19. **The target of 2.0 s and 20 is still missed.**
