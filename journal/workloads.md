# Workloads and the viewer model

## The problem

The main figure is measured "at 89% load": the highest 30 s average is at most 0.9 and the mean at
least 0.84. At a cost of 1 s, 100 workers carry only 130 to 150 viewers, so the peak may exceed the
mean by 7% with very few viewers to average over. An estimate made before any code: renditions cost
0.59, 1 and 1.69, and rates go up to 2, so one viewer's load varies by about 45%. Drawing those afresh
for each play gives 3.8% for the population and a peak about 6% above the mean, before seeks.
Poisson arrivals would add 8%. Neither was built.

## What was built

- **A closed population.** A viewer who leaves is replaced at once. Rendition, rate and seek frequency
  belong to the slot and follow low-discrepancy sequences, so every population size has the same mix.
- **One random stream for each slot.** Adding a viewer changes no other viewer, so load rises
  monotonically with the count and `trace --peak-load` finds the count in a few replays.
- **Exponential arrivals with a mean of 5 s.** A play starts with three segments at once, which is the
  work of about 5 s of playback. With this ramp the falling start-up work and the rising steady work
  add up to a constant, so there is neither an initial burst nor a slow climb.

Mean load with the peak calibrated to 0.9, on 100 workers for 300 s:

| Seek intervals | Pauses | browse | scatter |
|---|---|---|---|
| Exponential, all viewers alike (4 seeds) | median 8 s | 0.837 to 0.851 | 0.839 to 0.865 |
| Exponential, seek frequency 0.5x to 2.5x by viewer (8 seeds) | median 4 s | 0.826 to 0.862 | 0.826 to 0.870 |
| Uniform on (0, 2 x mean), same frequencies (8 seeds): chosen | median 4 s | 0.827 to 0.862 | 0.851 to 0.869 |

The first guess was that pauses caused the variance. Halving them gained nothing visible. Uniform seek
intervals fixed `scatter` and took `browse` from 4 to 6 seeds of 8 at or above 0.84. At 180 s all 16
traces qualify. With the first variant, 1,200 s traces fell to 0.81 to 0.84, because a longer trace
has a higher peak. Long runs at 89% need more workers.

## archive

The popular set is the first 900 s of 48 titles in three renditions: 64,800 segments, or 88 s of 800
workers. Popular viewers stay inside it. Load of 50,000 viewers on 800 workers for 300 s, 3 seeds:

| Popular share of viewers | Median cold watch time | Popular share of plays | Mean load | Peak load |
|---|---|---|---|---|
| 97.4% | 90 s | not measured | 0.908 to 0.912 | 0.929 to 0.936 |
| 97.72% | 40 s | 96.4% | 0.843 to 0.845 | 0.856 to 0.865 |
| 97.64%: chosen | 50 s | 96.9% | 0.855 to 0.862 | 0.875 to 0.885 |

The rows also differ in seek intervals and pauses, as the rows of the first table do.

## Choices in the viewer model

- **Storm viewers do not seek again in the storm title.** If they did, 15,000 viewers would demand
  the whole title within seconds, which is overload and not the merged burst under test.
- **After a change of rendition the old segments play until the new ones arrive**, as in real players.
  Otherwise each change would be a stall of one encode time under every policy.
- **Seeks land anywhere in a segment.** This has a cost that no capacity removes. A seek to the last
  0.1 s of a segment stalls if the next encode takes 0.2 s longer. With ten times the workers and only
  must windows, `browse` has a rebuffer ratio of 0.018%, above the target of 0.01%. Snapping seeks to
  segment starts would have hidden that, and real viewers do not snap.
- **A wait starts when it is due, not when the request leaves.** A slow generator then lengthens the
  reported waits, and `generator_lag_s` says by how much.
- **`--start-buffer` is off by default.** With 1 s, as in ExoPlayer, the rebuffer ratio of `browse` at
  89% falls from 0.036% to 0.0007%, and the p99 cold wait stays at 1.990 s. The report is defined for a
  playhead that stops only at a missing segment, so the default stays and the target counts as missed.

## real-archive

At the reference archive's cost, `archive` overloads 800 workers. Its warm set would be about 38 GB, which every gateway reads, and its
storm removes 30% of the cold viewers, so later faults meet a load of 0.7. `real-archive` keeps 10 popular titles, one of each content,
and takes the storm from the warm viewers. The warm share is fitted, because calibrations differ between machines.

| Median cold watch time | Warm viewers | Warm plays, without the storm | Mean, peak load |
|---|---|---|---|
| 50 s, as in `archive` (240 s trace) | 98.42% | 97.84% | 0.865, 0.889 |
| 70 s: chosen (200 s trace) | 98.40% | 98.22% | 0.866, 0.888 |

- **Warming** requests single segments. I expected the repeated pre-roll to double its cost. On ten titles of 30 s it took 747 core-seconds
  against a reference cost of 708, so it stays. Scaled to 900 s, that is 28 s of 800 workers and 7.9 GB.
- **Ranges.** Whole segments for 50,000 viewers are about 15 GB/s. A rule by segment would send whole ones to the storm's 15,000 viewers, so
  `--warm-ranges` is decided by where a session starts. A range cannot be checked against its digest. Viewers record the ETag and a
  checksum of the 4 KiB, and the audit compares both with the verified whole segment.
- **The audit** reads measurements, because a history of 76,000 requests a second would be gigabytes. Each generator audits its own
  cold segments and a share of the warm ones, and `merge` checks that the shares cover everything.
- **Cost.** With 2,000 warm viewers on a busy machine, a request took 0.28 ms of CPU in the generator and about 0.27 ms in the gateway.
  That is 21 cores beside 800 workers, so the generator keeps the standard HTTP client.

## Burst overload

"Some interval of t seconds" is read as an interval that ends now, which excuses fewer waits than any interval that contains now. The backlog was
first computed in steps of 20 ms, which overstated it by up to 18 ms of capacity. That matters on the reference archive: its longest job is
2.89 s, so the limit is only 110 ms. It now uses exact times. With a longest job over 3 s the formula excuses nearly everything, so the report states it.
