# Estimating the playhead of a stock player

## Problem

A stock player states no demand and fetches up to 160 s ahead. If each of its requests counts as a seek, the p99 cold seek wait at 80% load
is 5.9 to 6.1 s, against 2.0 s for viewers who use the demand API. The targets are a seek wait within 10% of theirs, and a rebuffer ratio
under 0.1%, with and without CMCD.

Unless stated otherwise, figures are from the simulator, which runs the gateway's own viewer package: 100 workers, 1 s cost, 600 s,
mean load 0.80, as the range over three seeds. Seeds 1 to 3 were used for tuning, and 4 to 6 for the result.

```sh
playhead-bench trace browse --peak-load 0.86 --seconds 600 --seed 4 | playhead-bench simulate --trace - --stock --cmcd
```

## The estimator

With CMCD, the playhead is the segment's start minus the buffer length. Without it, a request that does not follow the previous one
is a seek. The playhead then moves at rate 1, and stops at a segment that has not been delivered. Video, audio and subtitles have separate
estimates, because players buffer them separately. A request counts as at most 60 s early, less the time it has waited, so it becomes must
before hls.js has used up its retries.

## What each option gains alone, on `browse`

| Option | Rebuffer with CMCD | Without CMCD | p99 seek wait without CMCD |
|---|---|---|---|
| First version: a soon window of 60 s | 0.09 to 0.11% | 2.1 to 2.2% | 2.0 s |
| Soon window ends at the requested segment | 0.05 to 0.07% | 1.5% | 2.0 s |
| **The same, and 30 segments as background (chosen)** | 0.05 to 0.08% | 1.5 to 1.6% | 2.0 s |
| The same, with one more segment as soon | 0.04 to 0.07% | 1.8 to 1.9% | 2.0 s |
| A request counts as at most 12 s early | 0.15 to 0.17% | 1.9 to 2.0% | 2.0 s |
| A held request ages twice as fast | 0.08 to 0.12% | 2.1 to 2.2% | 2.0 s |
| Assume rate 1.15 | | 1.9% | 2.0 to 2.6 s |
| Assume rate 1.3 | | 1.4 to 1.6% | 2.5 s |
| Assume rate 1.5 | | 1.0 to 1.1% | 4.0 to 4.4 s |
| Assume rate 2 | | 0.19 to 0.23% | 11.1 to 11.7 s |
| Second row, with soon work ordered by an assumed rate and must decided at rate 1: best of 12 settings | | 1.2 to 1.3% | 2.0 s |

The first guess, that a stock player should get the same look-ahead as any viewer, was wrong. The likely reason: a long soon window gives a
viewer who has just seeked many slots at once, and the next seek wastes them, while sequential requests pace that by themselves.

The background window is for ffmpeg, which downloads as fast as it can. On an idle cluster with 4 slots it copied a cold 300 s title,
all 7,500 frames, in 32 s, with the slots 83% busy.

The last row gains 0.2 points for a second playhead per track, and is still 12 times the target, so it was left out.

## Result

| Workload | Player | p99 cold seek wait | Rebuffer ratio |
|---|---|---|---|
| `browse` | Demand API | 1.99 to 2.00 s | 0.04 to 0.05% |
| `browse` | CMCD | 1.99 to 2.00 s | 0.05 to 0.06% |
| `browse` | No CMCD | 2.00 to 2.01 s | **1.4 to 1.7%** |
| `scatter` | Demand API | 1.98 to 2.00 s | 0.02% |
| `scatter` | CMCD | 1.98 to 1.99 s | 0.03 to 0.04% |
| `scatter` | No CMCD | 2.01 to 2.13 s | **1.7 to 2.0%** |

## Why the rebuffer target is missed without CMCD

The requests do not contain the information. Until its buffer is full, a player asks for the next segment as soon as it has the last,
whatever its rate, and a skip within the buffer sends nothing. With spare capacity of 20% and cold titles, buffers do not fill.
Editing the traces confirms that these are the two causes (`browse`, load 0.82 to 0.83):

| Trace | Rebuffer without CMCD |
|---|---|
| Every rate set to 1 | 0.32 to 0.37% |
| Relative skips removed as well | 0.01 to 0.02% |

One viewer in 20 plays at rate 2. To serve them without knowing who they are takes rate 2 for everybody, which is about 150% load: the table
above shows the seek waits that this costs. The remedy is CMCD or the demand API.
