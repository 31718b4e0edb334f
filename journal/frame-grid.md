# Showing every frame at a constant output rate

## Problem

An output frame shows the last source frame before its sampling time, so two source frames between two sampling times lose one.
c36299b raised the rate only for a second that was 15% faster than the nominal rate, and only up to 30 fps. Coded frame numbers showed the rest:

| Source | Lost on c36299b | Cause |
|---|---|---|
| Film with pulldown flags, through mkvmerge | 24 of 288 | Every second timestamp is a tie, and its rounding to 1 ms selects the side |
| 15 to 16.2 fps | 18 of 300 | Below the threshold |
| Random drift, jitter and bursts at 8 to 40 fps | 5 of the first 8 seeds fail | Any interval under one output frame can collide |

## Options

| Option | Result |
|---|---|
| About 30 fps and a quarter phase for all that is not provably constant | Cures the first two rows. It cannot cure 33 fps, 30 fps with jitter or a burst, and it changes every large constant-rate Matroska title. Not built |
| The rate of the shortest interval | A burst has intervals of 1 ms. Not built |
| Variable-rate output | Exact, and no job would need a new version. But parts, joins, aligned renditions, rate control and validation all count frames on a grid. Not built |
| A stored shift for each frame | Hundreds of kB of index pages for each title, and a path into the filters of both encoders. Not built |
| **Simulate candidate grids on the timestamps, and take the first that drops nothing** | Built: package `framegrid` |

The first candidate is the grid of c36299b, so a title that lost no frame keeps its probe and its version. Then come other phases, and
then a **frame queue**: `frame = clip(previous + 1, due, due + limit)`. That is one `setpts` expression, so both encoders and all inputs share it.

The queue has a state, and jobs start anywhere. But a queue that starts empty is never longer than the true one, so both agree from the
first moment at which the true one is empty. The probe accepts a grid only if that happens within every second (two for bursts),
and each job reads that much earlier. A seek that lands within this lookback delays all its frames on purpose, and is repeated from further back.

## Results

- The property test passes 600 seeds: every frame is shown within 0.11 s, or the length of its burst, and random parts equal a single run.
- Six recordings of Chromium's MediaRecorder (VP8, VP9, H.264; 15 to 40 fps; two with stalls of 200 ms) lose none of 2,488 frames.
  Their outputs have 15.17, 30 (from 24), 30.30, 30.31, 32 and 48 (from 40) fps.
- With the job's check forced on, 160 seeds of the constant-rate differential test and all formats of `TestTiming` changed no grid and raised no alarm.

Seconds for ten single 720p segments of 1080p30 with 4 s GOPs, one thread, three alternating runs on a shared AMD EPYC:

| Source | Grid | Seconds | MB |
|---|---|---|---|
| Constant | 30 fps | 9.1, 7.3, 7.3 | 5.8 |
| The same, with the job's check | 30 fps | 6.8, 6.7, 6.9 | 5.8 |
| Drift and jitter | 32 fps, queue | 9.4, 8.0, 8.2 | 6.3 |
| One burst of 12 frames | 60 fps, queue | 13.1, 10.3, 11.3 | 7.9 |

The check costs less than the noise. One burst costs its whole title 50%. Moving frames back into the stall would avoid that, but needs a look-ahead in the filters.

## Sampled sources

Jobs log their timestamps and run the same simulation before each segment. [That was undone once](bugs/sampled-probe-misses-jumps-and-rates.md), because
a stall ended a version. It is back because a dropped frame is a wrong answer. Three rules keep new versions rare:

- Irregular first frames, and every NTSC DVD in Matroska, have 16 positions and both ends sampled.
- A large source gets coarse candidates, whether it is sampled or read whole. With all nine phases, samples of a jittered source chose a phase of 0.96.
- A large source below 10 fps is multiplied to about 30, as by c36299b.

[A later test](frame-grid-test.md) lowered that limit from 15 fps, and extended the check to frames that the decoder does not get.

## Wrong guesses

- 29.97 fps as a candidate for all: four seconds of 30 fps passed by luck of phase. It is now only for NTSC rates.
- Packets are not frames. Invisible VP8 frames and H.264 fields are merged first. H.264 samples with only an SEI message still raise the rate.
- Giving the source the new frame duration moved a frame of its original by 1.1 ms. A nominal rate within 10% now stays.
- Without the last timestamps, a sampled film lost its last frame, and its complete probe had another duration.
- Four of 600 seeds lost frames. I blamed the rounding of the filters, and added a margin of 2 µs, which stays but cured none. A burst had raised
  two seconds of 40 fps above 45 fps. Most intervals of a fast passage must now be short.
