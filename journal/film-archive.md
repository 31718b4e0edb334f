# Films: their costs, and an estimate from the codec

## Problem
The reference archive has only 1080p H.264 at up to 5 Mbit/s. The scheduler estimated work from bytes alone, which gave half the truth for
2160p HEVC and three times it for ProRes. A title's factor is learned only from its first encode, which is the one that a viewer waits for.

`scripts/create-film-archive.sh` makes 14 kinds of source from one clip, here 10 s of a phone recording from the test media of androidx/media.
That clip has full range, and the H.264 kinds inherit it. All figures are from ffmpeg 5.1 on a shared AMD EPYC with a load average above its core count, so
equal runs differ by up to 40%. Ratios of old and new code come from processes that shared one core. Identical code then differed by up to 4%, and slides by 14%.

    go test ./internal/encoder/ffmpeg -run '^$' -benchtime 1x -bench Films -clips 'films/*' -output-dir DIR

## The roofline of a job
`perf` on three pinned workers and their resident encoders, under `playhead-bench encodes` with limited-range H.264 at 5 Mbit/s and GOPs of 250 frames:

| libavcodec, with pre-roll | x264 | Resizer and the rest of the encoder process | Its kernel time | The worker: read, decrypt, demux, mux, validate, seal, publish |
|---|---|---|---|---|
| 55% | 31% | 5% | 5% | 4%, of which half is the kernel |

So all of the project's own code could gain at most 14%, and the settings of [x264](cheaper-encodes.md) and [the decoder](preroll-decoding.md) are exhausted.
**The reference archive's encodes did not become faster, and the simulator's factor stays 1.** Other formats had headroom in their filters.

## Changes
CPU time of a 720p run of five segments, new over old, in three runs. SSIM is against the source, resized by swscale. No libvmaf was at hand.

| Source | Change | CPU | Bytes | SSIM |
|---|---|---|---|---|
| Full-range H.264, 5 Mbit/s | zscale instead of swscale | 0.87, 0.83, 0.86 | 1.000 | +0.0000 |
| The same at 25 Mbit/s | The same | 0.91, 0.92, 0.92 | 1.002 | +0.0000 |
| MPEG-2 4:2:2, interlaced | The same | 0.90, 0.93, 0.91 | 1.000 | -0.0001 |
| ProRes 422 | The same | 0.95, 0.94, 0.97 | 1.006 | -0.0000 |
| HEVC 10-bit, 1080p | That, and no loop filters for unreferenced frames | 0.92, 0.96, 0.94 | 1.007 | -0.0000 |
| HEVC 2160p PQ | The same | 0.92, 0.91, 0.90 | 1.000 | -0.0001 |

The loop filters by themselves save 5% of HEVC's decoding, in one run of each size.

| Not kept | Result |
|---|---|
| ffmpeg 9.0's decoders | 1.00 for H.264, 1.01 and 1.04 for HEVC |
| No loop filters at all for 2160p | 0.80 of the decoding. Quality was not measured, since the same failed for [360p from 1080p](cheaper-encodes.md) |
| A faster tone mapping | Not built. The guess was that it dominates 2160p, but all of libavfilter took 6%, and the decoder 79% |
| `bwdif` instead of `yadif` | 12% less for decoding and deinterlacing MPEG-2, so about 8% of its job. It is another picture beside stored segments |
| 6 or 8 decoder threads on four cores; 1 or 2 x264 threads | Within the noise. Four threads keep 2.9 to 3.3 cores busy for H.264 and HEVC, and 2.0 to 2.3 for AV1 |
| Omitting unchanged frames | Not built. A prototype saved 38% for slides, which take about 8% of the reference archive's CPU time and usually have an original |
| Omitting unreferenced pre-roll frames of MPEG-TS | Not built. It would save a third of the pre-roll, but broadcasts and discs have GOPs of about a second |

The worst whole segment takes 1.6 to 1.8 s on four cores at 25 Mbit/s, 1.2 to 1.3 s for 1080p HEVC and 2.1 to 2.2 s for 2160p. The last is 2.4 times as fast as
one core, and the least speed-up of the three. `playhead size` assumes it.

## The estimate
Decoding time fits `factor * sqrt(pixel rate * bit rate)`. The linear term in bytes that was fitted up to 5 Mbit/s predicted 4.1 times the pre-roll at 25 Mbit/s.

| Source | Decoding, over 5 Mbit/s H.264 | Factor that fits | Run, measured | Estimate | Estimate from bytes |
|---|---|---|---|---|---|
| H.264, 25 Mbit/s | 2.2 | 1.1 | 1.29 | 1.36 | 2.2 |
| HEVC 1080p | 1.7 | 1.7 | 1.15 | 1.22 | 1.1 |
| HEVC 2160p PQ | 9.3 | 1.8 | 4.62 | 4.67 | 2.8 |
| MPEG-2 1080i, 18 Mbit/s | 0.45 | 0.26 | 0.85 | 0.92 | 1 |
| MPEG-2 4:2:2, 50 Mbit/s | 0.8 | 0.28 | 1.05 | 1.11 | 1 |
| ProRes 422 | 1.3 | 0.33 | 0.98 | 1.08 | 4.3 |
| VP9 | 0.66 | 0.85 | 0.82 | 0.69 | 0.8 |
| AV1 | 0.75 | 0.97 | 0.82 | 0.73 | 0.8 |

The constants were fitted to these titles, so this is no validation. Indexed MPEG-TS and MXF had no `SourceCosts` at all, and so counted as typical, with 2 s of pre-roll for every segment.

| Option | Decision |
|---|---|
| Store bytes that are equivalent to H.264, with no new field | One number cannot describe MPEG-2, which is cheap to decode and costly to filter |
| **Two factors in the manifest and the demand, for decoding and for output** | Chosen. A manifest without them gets 1 |
| One square root for the pre-roll of all sizes | It moved the estimate for the fake encoder by under 4%, and three simulated tests at their limits changed their results. The earlier fit stays up to 5 Mbit/s |
| `is_slow` from the estimate alone | It would ignore the machine. The pass still times a segment, and the model converts that to the costliest part, which for short GOPs is not the last |

## Large workers
`playhead size` takes every seek in a slow title to occupy one four-core worker for that title's costliest segment, and adds 2.33 standard deviations of a Poisson
count. No run has checked that figure. A title whose segment would miss 3 s even there is listed for warming.

## Why three kinds were late
Stage times from `playhead-bench seeks` on an idle machine with 32 cores and 16 single-core workers, with films made from generated noise.

| Kind | Finding | Change |
|---|---|---|
| ProRes | Not the video, which was ready after 1 s, and not the 80 MB/s. Its **audio** read for 1.7 to 1.9 s, and each must segment restarted a long run | The read-ahead counts planned bytes instead of the gaps between them. Above 10 Mbit/s, each must segment of audio has its own claim, and those go to the workers in turn |
| HEVC 2160p, GOPs of 1 s | The planner saw no keyframe within a segment. It made the last parts minimal, and left half of the segment to one worker for 2.9 to 3.4 s | `CostFactors.ShortGOPSeconds` |
| H.264 at 25 Mbit/s, GOP 250 | The shortest part takes 2.8 to 3.3 s on one core. On four, a Matroska run first read eight segments for 1.0 s | The scan loads 48 MiB at once, which took 0.2 to 0.5 s for three segments. Above 10 Mbit/s, must claims have no look-ahead |

One run with three seeks each, **before the change to the claims for audio**, still had 11 of 14 kinds within 3 s, and 12 with two four-core workers:

| Seconds for a must window | 16 single-core workers | With two four-core workers |
|---|---|---|
| H.264 at 25 Mbit/s | 3.7 to 3.9; earlier 4.4 to 5.1 | 1.8 to 3.5; earlier 2.7 to 6.0 |
| HEVC 2160p | 3.4 to 4.0; earlier 3.7 to 5.9 | 2.3 to 2.6 |
| ProRes | 3.3 to 4.6; earlier 2.8 to 6.6 | 4.3 to 4.6; earlier 2.4 to 4.5 |

With large workers, the third segment of audio at 25 Mbit/s started after 2.3 s. The AAC encoder needs up to 1 s for a segment of noise, ten times that for a soundtrack.

The final code was timed only on four workers of a loaded machine, with two seeks in ProRes made from camera footage: 3.5 and 4.3 s. Its three claims for audio started together, but two shared a worker.
Why 2160p stays late on single cores was not examined after the change.
