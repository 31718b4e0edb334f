# Admission with real video: mild overload, small clusters and bursts

On machines, `arrivals` at 150% had an admitted seek p99 of 7.8 and 11.3 s, against 3.08 s at 300%, and 3 workers rebuffered 8%.
Figures are simulated with `--hardware resident`, 100 workers, 4 schedulers and three restarts, unless they say otherwise. They are means of 3 to 8 seeds,
or of 30 to 60 on 3 workers. Differences under 0.2 s in a seek p99, 0.07 s in a cold p99, or a quarter of a rebuffer ratio are noise.

## Why mild overload was worse

The schedulers' metrics showed it. At 40 and 48 s the queue of 40 sessions emptied, and the charges rose from 77 to 102 slots. Look-ahead work then stopped for 90 s.
The unchanged simulator reproduced it (10.8 s, 1.5%): that workload had never been run on that hardware model.

1. **The peak rule ended the overload.** It measures must work, which waiting sessions do not cause. The encoder needs 73% of the reference cost, so 150% is about 105% of charges, within the bound of 106%.
2. **Charges omitted pre-roll.** Seeks need about 20 slots.
3. **Lag sustained itself down to 75 charged slots.** A run was cut for a segment that would be late, although a new claim lagged as much. Each segment then paid its own pre-roll.

| Cumulative change, `arrivals` 1.5 | Seek p99, s | Rebuffering |
|---|---|---|
| None | 10.8 | 1.54% |
| An overload ends only when all sessions fit within 95% | 9.5 | 1.57% |
| Seeks count with their pre-roll, by half; in full | 8.8; 4.1 | 1.20%; 0.56% |
| A run is cut only for a claim that would be in time | 3.5 | 0.59% |
| Runs with pre-roll have at least 5 segments | 3.0 | 0.43% |
| Seeks count half, with two pre-rolls; no peak for 30 s after an overload | 3.0 | 0.41% |
| Under overload, later segments of a must window may take until they play | 2.6 | 0.40% |
| Three pre-rolls; seeks also split freely in the burst before the overload | 2.3 | 0.39% |

Seeks in full, or by half with three pre-rolls, left 0.82 to 0.84 played with the fake encoder, so the weight is a quarter. The grace is half of the time until play, which stalls less (0.05% against 0.08%, fake).
On machines, one run each: 2.14 s and 0.10% at 150% (ecf561c with a draft of part takeovers), and 2.18 s and 0.09% at 300% on a slightly later build.

Failed: ranking seeks above all playback (11 to 13 s during a collapse, no gain otherwise), and keeping the fastest workers for seeks. The advance of 1 s for seeks gained nothing, and is deleted.

**Not solved: 125% load.** Nearly everybody fits, so there is no overload, but the queue lags: seek p99 3.4 to 3.9 s, rebuffering up to 0.7%. Splitting the seeks of playing viewers freely at any load gave 2.7 to 3.0 s,
but raised the cold p99 of `browse` at 0.89 by 0.14 to 0.24 s. A larger charge for seeks changed nothing.

Wrong guess: that admitted viewers were made to wait again. That happened once in six seeds, to a viewer who changed title while its gateway restarted: the new scheduler reported `waiting`
over the old one's `admitted`. The latter is now repeated each second. Two other cases were errors of the report, which tested "has played" at the end of a wait instead of its start.

## Three workers

One session is 10 to 50% of the capacity, and nothing is split. A limit of 95% left no room for a seek, a switch or a wrong estimate.

| Slots kept free under overload | `arrivals` 3.0 | Played share | `linear-arrivals` 3.0 |
|---|---|---|---|
| 5% | 2.2% | 0.96 | 1.8% |
| 25% | 0.89% | 0.84 | 0.10% |
| 33% | 0.73% | 0.79 | 0.04% |
| 40% (kept) | 0.50% | 0.72 | 0.06% |
| 50% | 0.51% | 0.64 | 0.06% |

The room is that of three sessions, so it has no effect from about 35 workers up. Keeping it before any overload too took `linear-arrivals` 1.5 from 0.72% to 0.01%. With the fake encoder that made viewers
wait at 85% load on 4 workers, so it applies only once a title has had pre-roll. Splitting in two on 3 workers doubled the stalls.

Machines then gave 0.38, 0.035, 0 and 1.18%. In the last run, two workers continued far work while must work waited 3.7 s. A 1080p run that is slower than playback lost slack with each segment, although its
first slack allowed for that, and a preempted background run did too. Below -250 ms neither could be preempted. The fix took that trace from 0.22% to 0 in simulation.

Final means: `arrivals` 0.75% at 1.5 and 0.37% at 3.0, and `linear-arrivals` under 0.03%. **5 and 2 of 30 `arrivals` traces exceed 1%**, the worst with 8.8%. A trace has about 400 s of playback, so two stalls of 2 s suffice.

The worst was a fault. A viewer paused, which ended the overload and admitted another, and then resumed: 120% load for two minutes. An overload now ends only if the reserves fit too.
With 4 schedulers and traces of 180 s, that trace fell from 10.4% to 1.6%, and the mean of 60 from 0.72% to 0.55%. **On 120 unused traces it gains little:** 0.44% to 0.43%, and 17 exceed 1% either way.
Reserving a pause at its previous rate gained nothing. The other traces that were examined are of two kinds:

- **An admitted viewer switches to a dearer rendition or title.** One switch from 360p to 1080p left about 110% load, and 4.7%. Only suspension or a refused switch could help, and neither was tried here.
- **Seeks in 1080p.** A segment of footage takes 2.8 to 3.4 s of one core, plus up to 2.2 s of pre-roll. Beside one 720p viewer, playback needs up to 2.4 of the 3 slots, so a buffer grows by
  at most 0.35 s each second, and one slow encode after a seek is a stall. This bounds the margin, but does not prove that those stalls are unavoidable.

## The property test

Seeds 400 to 999 were searched for failures, and 5 of the first 450 that ran had one.

| Seeds | Cause | Change | Longest wait, s |
|---|---|---|---|
| 82, 903 | A run's intervals follow its first viewer. After a promotion for a faster one, the next segment had slack again | Promote again | 3.36 to 2.27 |
| 907 | A preempted job resumed ahead of much later work | It yields | 3.27 to 3.04 |
| 637 | A nearly finished job then yielded three times | Only in its first half | 3.79 to 2.27 |
| 182 | 1080p at 1.55 times 720p, as fitted to ffmpeg, ranked too late before it was timed | 1.7 | 3.14 to 2.95 |
| 98 | The parts of a burst filled an idle cluster within two ticks | No parts in a burst before the first timing | 3.12 to 2.99 |

Seeds 0 to 199 passed at 5bf4d94, but were used for these changes, and 98 and 182 passed by under 0.1 s. Of the unused seeds 1000 to 1399, 1284 failed with five waits of up to 3.09 s.
All three are bursts fitted to the limit of P4. That limit assumes four parts at no cost, whereas a whole segment takes up to 2 s, and parts add a tenth to the backlog.
Failed: splitting segments that are about to be late (907: 121 to 288 late), a cost margin of 35% or 50%, and ending all splits at a backlog of 0.1 s (`scatter` p99 2.29 to 2.85 s).

### Long segments in a burst

In seeds 98, 182, 907 and 1284, the backlog peaks at 1.8 to 2.0 s, yet waits reach 3 s. Least slack first starts a 1080p segment 1.3 s before a 360p one with the same deadline, so at the
worst moment many slots hold work that is due later. A long segment also has the largest error of its estimate. In a burst it now ranks by the cost of half, but at least as an average segment,
and is split if it would be late as a straggler. Shorter segments stay whole, because their parts add the most overhead. This needs no new constant.

| Longest wait, s | 98 | 118 | 182 | 907 | 1284 |
|---|---|---|---|---|---|
| Before | 2.99 | 2.82 | 2.92 | 3.03 | 3.09 |
| Wrong guess: rank no title as cheaper than average | 2.95 | | 2.96 | 3.02 | 3.10 |
| Split, without the later rank | 3.09 | 3.02 | 3.24 | 3.25 | 3.16 |
| Later rank and split, first draft | 2.70 | | 2.77 | 3.12 | 3.60 |
| With a straggler's margin, and a suspended look-ahead claim is split too | 2.77 | 3.10 | 2.68 | 2.80 | 2.81 |
| The burst lasts 3 s longer than the backlog, as the queue does | 2.77 | 2.72 | 2.68 | 2.97 | 2.81 |
| **The lateness counts in full, and no title as cheaper than average** | 2.72 | 2.69 | 2.77 | 2.84 | 2.80 |

At c96c480, seeds 0 to 199 pass with at most 2.77 s. The unused seeds 5000 to 5199 were run once, and pass with at most 2.80 s.
It costs milder bursts up to about 0.4 s of their longest wait (seed 903: 2.40 to 2.67 s). The table also includes the two deletions below. Nothing here has run on machines.

| Workload, without restarts | Before | After |
|---|---|---|
| `scatter` and `browse` 0.89, cold p99 | 2.37 s | 2.36 s |
| `scatter` 0.7 on 16 workers, cold p99 | 3.31 s | 3.08 s |
| `arrivals` 1.5, seek p99 and rebuffering | 2.18 s, 0.27% | 2.22 s, 0.28% |
| `arrivals` 3.0 | 2.11 s, 0.23% | 2.24 s, 0.25% |

## What each rule of the ledger gains

Each row removes one rule at 5bf4d94.

| Rule | Workload | With | Without |
|---|---|---|---|
| No peak for 30 s after an overload | `arrivals` 1.5; `linear-arrivals` 1.5 | 2.28 s, 0.27%; 0.01% | 6.13 s, 1.5%; 4.6% |
| Three pre-rolls for a seek | `arrivals` 1.5 | 2.28 s | 9.07 s; with one, 6.12 s |
| A quarter of a seek's own work | The same | 2.28 s, 0.27% | 2.65 s, 0.37% |
| The lower of two means of the seek load | The same | 0.905 played | 0.885 |
| Revocation | The same | 2.28 s | 4.84 s |
| Reserve for a new track | The same | 0.27% | 0.47% |
| Freed capacity stays used for 3 s | The same | 0.27% | 0.40% |
| The first waiting session may block 5% | The same | 0.905 played | 0.742 |
| Shares of the free capacity | `linear-arrivals` 3.0 | 0.005% | 28% |
| Reserve for a pause | `arrivals` 3.0, 3 workers | 0.48% | 3.6% |
| Room for three sessions | The same | 0.48% | 2.0% |
| A peak is at most 106% | `linear-arrivals` 1.5, 3 workers | 0.005% | 2.5% |
| Admit if everybody fits | `scatter` 0.89 with restarts, `--hardware fake` | 3 late | 44 |
| No admission while the queue lags | `arrivals` 1.5, `--hardware ffmpeg` | 1.62 s, 0.19% | 1.95 s, 0.30% |
| Displacement | `scatter` 0.89 beside 256 players, ideal | 143 late | 975 |
| Suspension | `linear-arrivals` 0.89, half of the workers lost, ideal | 185 late | 6,690 |

The peak rule and the rule for idle slots have no effect on these workloads. [admission-ledger](admission-ledger.md) has the cases that need them.

## What each rule of dispatch gains

Each row removes one rule, near 65a8472 or at 5bf4d94.

| Rule | Workload | With | Without |
|---|---|---|---|
| Price of CPU time | `browse` 0.89 | Cold p99 2.26 s, 46 late | 2.43 s, 81 |
| Seeks split freely under overload | `arrivals` 1.5 | 2.26 s | 2.80 s |
| The same in a burst | `scatter` 0.89, 20 workers, fake | Seek p99 1.39 s | 2.17 s |
| Grace under overload | `arrivals` 1.5 | 0.909 played | 0.861 |
| Long runs with pre-roll | The same | 0.909 played | 0.900 |
| Short urgent runs without pre-roll | `browse` 0.89, fake | Cold p99 1.45 s | 2.01 s |
| Floor for seeks | `scatter` 0.89, half of the workers lost, ideal | 0.30% | 2.2% |
| A late job yields | `scatter` and `browse` 0.89 | 100 late | 121 |
| 20% cost margin | Property seed 713 | 2.88 s | 3.09 s |
| No parts during a backlog | `scatter` 0.89, 20 workers, fake | Cold p99 2.00 s | 1.60 s: a cost. Its gain is in the property test, and was not measured again |

These rules made no difference beyond noise here:

| Rule | Evidence for it |
|---|---|
| 150 ms before a preemption makes its victim late; faster workers first | [split-encodes](split-encodes.md) |
| No urgent push to a slow worker; credit for an audience; accumulated runs | [scheduling-policy](scheduling-policy.md) |
| The fastest worker for a long pre-roll | [long-preroll](long-preroll.md) |
| A must window follows its first claim | Without it, an audience gets its first segment and then waits, which a test shows |
| Earlier look-ahead for stragglers; the delay of a stopped playhead | Each 0.02 to 0.07 s of cold p99 on both workloads |

Six more were measured in the scenario that each exists for: `scatter`, with means of 6 traces, or of 24 on small clusters.

| Rule | Scenario | With | Without |
|---|---|---|---|
| A pause lasts 10 s | 104 workers, fake; each second, one more viewer pauses after 3 s | Seek p50 0.94 s, 486 s of background work | 1.07 s, 447 s |
| Run length by slack | Load 0.56, 160 workers, fake | 20,500 claims | 45,500 |
| A promotion moves a deadline by at least 250 ms | 0.89, fake | 254 promotions | 540, with the same waits |
| The price of CPU time counts at least 32 slots | 0.7 on 4 workers; 0.35 on 8 | Seek p50 1.25 s; seek p99 1.40 s | 1.36 s; 1.60 s. The cold p99 is 0.13 to 0.16 s lower |
| A worker's sample is at most twice its factor (**deleted**) | A tenth of the titles cost 2.5 times as much; 8 times, in overload | Cold p99 1.84 s; 663 late | 1.86 s; 677 |
| Output may exceed the store's rate by 25% (**deleted**) | The store first reports a quarter of its rate, and then learns as the real one does | Cold p99 1.43 s, 469 s of background work | 1.42 s, 432 s |
| The same | The store is the limit | Seek p99 1.25 s | 1.03 s |

The last rule was redundant: urgent work exceeds a stale rate anyway, and the store raises its own estimate.

Removing five neutral rules together lowered the played load from 0.904 to 0.880, so single removals do not add up. Any change also moves the two marginal seeds.

## Targets

| Target | Result | Attempts |
|---|---|---|
| At most 65 constants | **Missed:** 139 named constants in dispatch, ledger and claim, enumerations included, from 134. Two were deleted since | The removals above, singly and in groups of five and nine. All neutral rules together have about 15 constants |
| Rebuffering under 0.1% in overload | 0.03 to 0.08% with the fake encoder; 0.09 and 0.10% on machines; **0.27%** simulated with real video | Four pre-rolls for a seek halve it, but cost 0.04 of played share. A tenth of the value of a fast seek lowers it by a fifth |
| Stock players without CMCD under 0.2% at 0.89 | **Missed:** 2.1% on `scatter`, 1.7% on `browse` | A soon window of 4 segments: 2.4 and 1.8%. Assuming a rate of 1.25, 1.5 or 2: at best 2.1 and 1.6% |
| Background share of 2% | **Missed** on `browse`: 1.89% | A reserve of 2.4% gives 2.00%, but the longest wait of a title rises from 183 to 216 s. A lower price of CPU time gives 1.90% |
