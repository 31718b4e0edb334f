# The CPU cost of a viewer

## Problem
On single-core workers the cluster saturated at a load of 0.71. The limit is 1.1 times the **reference**: one single-threaded
encode of the whole file with the settings of 3212737.

Figures are for ffmpeg 5.1 and five 20 s clips of 1080p30 H.264 with a 4 s GOP: animation, a pan, phone footage, grainy cuts
("hard") and slides. The machine was heavily loaded and has no performance counters, so CPU ratios come from processes that share
one core. Two equal commands differed by under 1%.

## Result
The encoder against the reference, audio, Go code and process starts included. One probe adds about 2%.

| Video claims (audio claims) | CPU, 720p | CPU, 1080p |
|---|---|---|
| 10 segments (10) | 0.76 | 0.73 |
| 2 segments, from a keyframe (10) | 0.82 | 0.78 |
| 1 segment, every other with 2 s of pre-roll (5) | 0.98 | 0.90 |
| 4 parts of each segment (5) | 1.86 | |

`BenchmarkSteadyPlayback` misses the target of 0.9 with all nodes: 1.14 to 1.59 for its one viewer, of which ffmpeg is 0.83 to 1.04.

## Video options
Each row alone, at 720p, on the first 4 s of the clips. Rows after the first are relative to the first.

| Change | CPU | Bytes | VMAF | Kept |
|---|---|---|---|---|
| `zscale` instead of `scale`, same kernel | 0.92 | 0.99 | -0.1 | Yes, for 8-bit BT.709 where ffmpeg has it |
| `partitions=i8x8` | 0.89 | 1.00 | -0.2 | Yes |
| `subme=1` | 0.87 | 1.04 | -0.1 | Yes |
| `partitions=none` | 0.86 | 0.98 | -0.4 | No: with `subme=1`, SSIM falls by 0.0016 |
| `me=dia` | 0.97 | 1.00 | -0.2 | No: beside `subme=1` it gains 0.7% and costs "hard" 0.9 VMAF |
| `rc-lookahead=5`; `2` | 0.98; 0.95 | 0.97; 0.91 | -0.8; -2.2 | No, so a run still emits a segment 10 frames late |
| `no-deblock` | 0.99 | 1.03 | +0.3 | No |
| Decoder: `-skip_loop_filter noref` | 0.98 | 1.00 | -0.1 | No |
| Decoder: `-flags2 +fast`; `-ec 0` | 1.00 | 1.00 | | No |

Adaptive quantization pays back the lost quality. These rows have the three kept changes, on the whole clips, against the reference:

| Setting | Bytes (range of clips) | Mean VMAF (worst) | Mean SSIM (worst) | Bytes of synthetic noise |
|---|---|---|---|---|
| Default | 1.02 (1.00-1.05) | -0.2 (-0.5) | -0.0009 (-0.0023) | 1.07 |
| `aq-mode=2` | 1.02 (0.93-1.08) | -0.1 (-0.7) | -0.0005 (-0.0016) | 1.18 |
| **`aq-strength=0.9`** | 1.02 (1.00-1.08) | +0.1 (-0.2) | -0.0009 (-0.0024) | 1.07 |

`aq-mode=2` won on the first 4 s and was the default for an hour. The noise of `BenchmarkColdSeek` takes 16% more bytes with either.

## The fixed cost of a job
A job costs about 0.2 s more than its share of a run. The start takes 0.11 s, of which 62% is the dynamic linker with Debian's 215 libraries.

| Option | Result | Kept |
|---|---|---|
| One process for successive jobs, emulated by 12 repeated frames that flush x264 after each segment | 0.95 of four separate one-segment jobs. A run is 0.90 | No: size, rate and buffer are fixed at the start, and one title's frames would stay in another's decoder |
| `LD_PRELOAD` of the 20 most searched libraries | Start in 97 instead of 126 ms | No: it changes symbol resolution and is particular to one build |
| Huge pages for the whole heap; for none of it | 1.03-1.26; 1.07-1.11 of a 15-frame job | No |
| A heap that is never trimmed | 0.99 | No |
| Linking libavcodec | Not built | The binary would depend on one ffmpeg version |

So the start leaves only the latency, through spare processes. A spare has its arguments, so all that varies arrives through pipes:
the filter graph, the codec options as a preset file, and keyframes as chapters. Traps:
- ffmpeg 8.1 and later ignore the codec options of a preset file. From 8.0 on, they are arguments, and a spare fits fewer jobs.
- x264 derives the level from the buffer size, so a part could get another SPS. The level is now explicit.
- ffmpeg 6 rounds chapter times to microseconds, which made some keyframes one frame late.
- Requests for spares queue during urgent work. The queue first dropped its oldest, which on 8 cores was always the one for the next seek.

An unprivileged process cannot lower its niceness again, so loading spares are stopped, not deprioritized, during urgent work.

## Audio
`-aac_coder fast` takes 0.02 instead of 0.09 s a segment and looks harmless on a soundtrack: 44.5 against 45.8 dB. It clips loud
tones, though: the peak error on a sine of amplitude 0.8 is 0.37, against 0.02. Dither and the stereo options do not cure that,
so the coder stays. The default has outliers too: 0.31 on two stereo tones, and 0.103 late in a doubly encoded sweep.

A run now emits each segment as it is encoded, so a seek needs one audio process instead of two.

## Parts
Four parts against one segment, each with a quarter of the rate buffer:

| End of a part | Bytes | Mean VMAF | Last frame's VMAF |
|---|---|---|---|
| Plain | 1.12 | -0.4 | -2.4 |
| **One discarded copy of the last frame** | 1.16 | -0.2 | -0.7 |
| Two copies | 1.19 | +0.1 | +0.5 |
| A zone with more bits for the last two frames | 1.17 | -0.2 | -0.4, but -41 once at the rate cap |

Slides take 3 times the bytes in four parts. A copy needs no decoding or scaling, unlike real frames of the next part.

## Pre-roll and decoding
| Change | CPU | Kept |
|---|---|---|
| 8 s of H.264 without unreferenced frames | 0.68 of a full decode | As before |
| Without any B-frame; without the loop filter | 0.43-0.51; 0.53-0.56 | No: later frames change |
| HEVC without unreferenced pictures, 2 s of pre-roll | 0.88-0.91 of the job | Yes |
| 60 fps without unreferenced frames that 30 fps does not show | 0.95 of the job | Yes |

## The worker itself
Go took 4.6% of ffmpeg's time on a sealed title, a quarter of it also when idle. The rest is mostly wake-ups for each packet:
decryption, hashing and garbage collection are each under 0.3%. Jobs that need no early packet now flush 32 kB at a time.
The other six nodes of `playhead up` use 0.37 cores when idle, for heartbeats and timers, whatever the number of viewers.
