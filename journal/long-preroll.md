# The tail on real sources: pre-roll, stragglers and bursts

## The problem

Half of the reference archive has scene cuts and GOPs of up to 8.3 s. On 100 single-core machines, `scatter` at 0.89 had a p99 of 2.5 to 2.8 s with the
resident encoder, and 71 to 135 late waits in its first 15 s. Each claim now logs its stages. In the run with 2.50 s, a must part spent, in ms:

| | Queue | Open | Read | Encode | Transfer | Join | Publish |
|---|---|---|---|---|---|---|---|
| Median | 0 | 34 | 79 | 779 | 0 | 1 | 31 |
| p99 | 87 | 61 | 306 | 2,168 | 213 | 42 | 89 |

A regression over the titles with 4 s GOPs gave 0.14 s for a start and 0.15 to 0.22 s for each second of pre-roll. So the shortest part at the end of an
8.3 s GOP takes about 1.7 s on an average worker, and a play adds 0.3 s for its probe. No division of a segment reaches 1.3 s there.

## The model

`simulate --hardware resident --calibration FILE` replays the traces of the real runs. A job costs 0.73 of the calibrated decode time for its pre-roll,
0.7 s of pre-roll for its start, and the decode time plus 0.55 of the rest for its frames. It first waits 50 ms plus an exponential 50 ms for its source.
Speeds differ by 20%, and each job has a log-normal factor with σ = 0.24. There are no probes and no audio.

The first fit blamed slow machines (30% spread, little noise). The logs disagreed: parts of one segment differ with σ = 0.27 **after** the worker's
factor, and a worker's previous job predicts almost nothing (correlation 0.16 within 1 s, 0.06 after 16 s). Steal time correlates with 0.26.

## What each change gains

Simulated, 100 workers at 0.89, 150 s, eight `scatter` and four `browse` seeds that the tuning did not use. Quantiles are means. Late waits are sums, after
and before 15 s.

| | `scatter`: p99, late | `browse` |
|---|---|---|
| Before (1750999) | 2.78 s, 75 + 205 | 2.75 s, 59 + 73 |
| **All of the following** (9727171) | 2.44 s, 13 + 79 | 2.52 s, 23 + 31 |
| Without the keyframe margin | 2.58 s, 28 + 88 | 2.64 s, 34 + 36 |
| Without the price of CPU time | 2.57 s, 85 + 140 | 2.58 s, 63 + 48 |
| Without duplicated parts | 2.64 s, 35 + 80 | 2.61 s, 27 + 31 |
| Without yielding the core during reads | 2.47 s, 30 + 85 | 2.57 s, 36 + 37 |
| Without the fastest worker for a long pre-roll | 2.46 s, 10 + 72 | 2.50 s, 15 + 36 |

With 10% of the workers paused for 30 s at 0.8, four seeds went from 2.78 s and 17 + 98 late to 2.39 s and 4 + 28. **Late waits remain.**

- **Keyframe margin.** Manifests round pre-rolls to 0.1 s. The shard cut at the rounded keyframe, so a part that was sized for no pre-roll often began one
  frame early and decoded the whole previous GOP. The usual synthetic GOPs start with a segment, which hid it.
- **Price.** The queue lags only after the parts of a burst have filled all slots: in the first 4 s, their pre-roll took 28% of the cluster. The share of slots
  with must work rises a second earlier, and probes 0.3 s before that.
- **Duplicates.** The slowest of four parts takes about 1.3 times the mean, and a hedge starts the pre-roll again. Shards learn that ratio, so steady
  machines run no duplicates. They cost 3% of the slot time.
- **The fastest worker** gains nothing in this model. With a lasting spread of 30% it gave 1.96 s against 2.10 s, so it stays.
- **Input-bound claims** need no slot. But copying audio reads all interleaved bytes, and lengthened a part on the same core by 35% (246 parts). Workers now
  report such jobs, and urgent video avoids them. Neither this nor counting the probe's wait can be simulated, and neither was measured alone.

Two later rules use the learned ratio too. These are 20 seeds of both workloads, with encodes as costly as on the last real runs (0.64 instead of 0.55).

| | Late after 15 s | Cold waits in `scatter` |
|---|---|---|
| Neither | 219 | 2,630 |
| **Look-ahead work starts earlier, by the excess of 5 s of encoding** | 123 | 1,600 |
| A division is judged by its expected slowest part (5f954ad). Reverted: with many stragglers it left a 3.2 s segment whole, and so without a duplicate | 193 | 2,390 |

On real machines, single runs of one `scatter` trace gave 2.50 s with 3 + 71 late before these changes, and 2.47 s with 4 + 74 after all but the last two
(2.44 s with 2 + 80 through relays). The encoder had become about 12% costlier in between, so these runs do not isolate the scheduler.

The fake encoder pays for it. `scatter` went from 1.62 to 1.57 s, but its median seek from 0.94 to 1.03 s. `browse` with 10% slow titles went from 1.88 s and
8 + 32 late to 1.94 s and 20 + 52.

## What did not work

These rows come from earlier fits, so compare within a row. The workload is `scatter`.

| Variant | Without | With |
|---|---|---|
| Requesting the next claim 0.15 s early, to prefetch its bytes | 2,394 cold waits, seek 1.04 s | 3,079, 1.09 s: it binds work too early |
| A penalty near the deadline that ignores the price, with 12% costlier encodes | 2.24 s, 11 late | 5.6 s, 1,955 late |
| Hedging a whole encode at half of its deadline (deleted) | 1.91 s | 1.93 s; with 10 s GOPs 235 late against 109 |
| Hedging at 1.1 instead of 1.5 times the estimate | 2.39 s, 17 late | 2.46 s, 33 |
| Splitting more eagerly (`waitValue` 3.5) | 2.39 s, 17 late | 2.43 s, 32 |
| A fixed margin of 1.4 for untimed titles (now scaled by the price) | 68 late at the start | 88 |
| A penalty above 2.6 s that ignores the price | 166 late at the start | 164 |
| Parts of 4 instead of 6 frames | 1.92 s | 1.91 s |
| Reserving the fastest workers for long pre-rolls | 1.95 s | 1.97 s |
| Letting look-ahead work rank with must work | 1.97 s | 1.99 s |
| Never releasing a suspended job | 1.93 s | 2.07 s |

## Saturation feeds itself

With encodes 1.27 times the reference, a real run never rebuilt its look-ahead: runs had 1.2 segments, and each paid its pre-roll (p99 4.7 s). A run was cut
whenever a new claim, started at once, would be faster. The comparison now includes the queue's lag. That alone took a similar model from 2,150 to
1,841 late waits in eight seeds. With the price, and with runs that end at the cheapest nearby boundary, it had 483.
