# A cold seek faster than a bare ffmpeg process

## Problem and roofline
A cold seek should take at most as long as one bare ffmpeg encode of the same 2 s on the same 8 cores (about 650 ms), and ideally
0.75 of that. One thread needs about 840 ms for the segment after start-up, so 8 cores could finish in about 105 ms. ffmpeg with 8 threads
needs 410 ms: 60 frames barely fill the frame-threaded decoder, the lookahead and the frame-threaded encoder, and the main thread
of ffmpeg 5.1 alone is busy for 230 ms. A cluster with one worker answers in 427-444 ms, so what remains is inside ffmpeg.

## What each change gains
1080p30 to 720p, ffmpeg 5.1, 8 cores. Times are medians of three runs of five, with process start.

| Change, alone | Result | Kept |
|---|---|---|
| Spare process, with the filter graph sent later through a pipe | Saves the 82-98 ms of library loading | Yes |
| No stream analysis | 508 to 503 ms: within noise. The guess was 50 ms or more | Yes |
| Skip non-reference frames before the target | Decoding 8 s takes 1.4 instead of 2.2 CPU seconds (measured with `-skip_frame noref`) | H.264 only |
| No B-frames | 505 to 503 ms on 8 threads, 1102 to 923 ms on one | Yes |
| 4 decoder threads, or 1 filter thread | 472 and 464 ms, but only 11-13 ms through the cluster, and long GOPs and HDR need those threads | No |
| 6 or 12 x264 threads, 1 or 4 lookahead threads, huge pages | 480-517 ms: within noise | No |
| `sync-lookahead=0`; sliced threads | 542 ms; 777 ms | No |
| Bilinear scaling | 485 ms, and SSIM falls from 0.9151 to 0.9111 | No |
| `asm=avx512` | Illegal instruction | No |

## The viewer's own look-ahead was the bottleneck
The first cluster result was fine for a lone request and 1.43 times the bare process with demand. Demand also starts the following
segments, and with two workers on one machine each believes that it has all 8 cores. The urgent segment could also be the
first of a run, which x264 finishes only after it has received many frames of the second.

| Design (2 s GOP) | Ratio |
|---|---|
| Two workers, equal priority, runs unsplit, B-frames | 1.43 |
| First segment in its own process, others at niceness 10 and 14, no B-frames (chosen; not measured apart) | 0.92-0.99 |
| The same, and a 0.5 ms scheduler slice for the urgent process | 0.92 |
| The same, and `SCHED_IDLE` for the others | 0.74 |
| One worker, which holds back its other jobs | 0.64-0.67 |
| A lone request without demand | 0.64 |

Niceness probably helps less than its weights suggest because the pipeline's threads wake often and each time wait for a time slice.
`SCHED_IDLE` avoids that, but was rejected: it cannot be undone without privileges, and any other busy process would
starve must segments. One worker per machine is both faster and safe.

## Sharing the cores among the stages
The options of encode-cost.md were then added, and the target became 0.5. Bare commands on 8 quiet cores, in milliseconds with a
start of 76-114 ms, for three runs:

| Decoder, scaler and encoder threads | Time | Kept |
|---|---|---|
| 8, 8, 8 | 424, 382, 338 | |
| 4, 8, 8 | 394, 346, 318 | For H.264 up to 1080p with up to 3 s of pre-roll |
| 8, 2, 8 | 342, 323, 323 | Yes |
| 8, 8, 6 | 389, 319, 333 | Yes |
| One decode that feeds 2 encoders of 4 threads | 416, 399, 353 | No |
| One decode that feeds 4 encoders of 2 threads | 645, 556, 511 | No: frames arrive in order, so the encoders mostly take turns |
| 2 processes of 4 threads, half the frames each | 351, 274, 307 | No: it adds a keyframe |

In a second series the three kept rows together took 279, 316 and 463 ms, against 341, 400 and 524 ms, and two processes 293, 316 and
424 ms. Through the cluster the ratio first stayed at 0.66, because the pool dropped the spare process of the blocking job. With that fixed it
is 0.51-0.55 for a 2 s GOP and 0.57-0.59 for 10 s, against 0.64-0.70. Between machines, one decode would have to send 83 MB of
720p frames for each segment, which was not built.

## Steady playback
Single-segment claims at the far edge of the soon window cost 1.84 times the whole-file CPU with a 10 s GOP. That first benchmark
also played at four times the declared rate on a busy machine, which caused hedges, so it now plays in real time. With claims of
10 segments the ffmpeg processes cost 1.16-1.25. The nodes add 0.4 cores even for one viewer, which makes the total 1.29-1.73.

## Not done
- An index for MPEG-TS. With a 10 s GOP its retries and unskipped frames cost 4.1 s on one core, against 2.2 s in MP4.
- One seek in 30 with a 10 s GOP and one worker took 2.5 s, while a 44 GB file was written to the same disk. It was not investigated.

## At commit f3079a9
On 8 cores, commit f3079a9 delivered 720p video and audio from a synthetic 1080p source in 351-374 ms with 2 s GOPs, and 428-487 ms with 10 s GOPs.
One bare `ffmpeg -preset veryfast` took 642-728 and 745-850 ms, for equal SSIM and, with B-frames, 27% fewer bytes (three medians of 15 seeks).

    taskset -c 0-7 go test ./e2e -run '^$' -benchtime 1x -timeout 1h -bench 'ColdSeek|Probe|LargeTitle|SteadyPlayback'

A seek takes as long in an encrypted title of 45 GB as in a clear one of 1 GB.
