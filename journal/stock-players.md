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

## Result before rate inference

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

## Second attempt: ranking and rate inference

Each option alone, without CMCD, on tuning seeds 1 and 2. "Ranked" options change only the order of soon work, so every prefetch stays
behind every seek. `t` is the time since the last seek.

| Option | Rebuffer, `browse` | `scatter` | Worst p99 seek wait |
|---|---|---|---|
| Before: spare capacity gives all viewers equal buffers | 1.60, 1.49% | 2.06, 1.76% | 2.03 s |
| No background window | 1.60, 1.46% | 2.02, 1.78% | 2.03 s |
| Ranked as rate 1.15 | 1.39, 1.37% | 1.99, 1.65% | 2.01 s |
| Ranked as rate 1.3 | 1.37, 1.40% | 1.99, 1.68% | 2.09 s |
| The same, with two segments as soon | 1.40, 1.54% | 2.18, 1.70% | 2.67 s |
| Ranked as rate 1.5 | 1.27, 1.48% | 2.51, 2.00% | 2.05 s |
| Ranked as rate 2 for the first 12 s | 1.54, 1.47% | 2.02, 1.78% | 2.03 s |
| Ranked as rate 2, 1.2 and 1 for 360p, 720p and 1080p | 1.64, 1.68% | 2.45, 2.09% | 2.60 s |
| Ranked by buffer / (`t` + 15 s) | 1.36, 1.45% | 1.99, 1.66% | 2.04 s |
| Rate inferred from skips, which also sizes the must window | 1.07, 0.77% | 1.27, 1.27% | 2.01 s |
| Its prototype, with a threshold of 0.2 instead of 0.25 | 1.23, 0.78% | 1.26, 1.27% | 2.02 s |
| Threshold 0.35 | 1.09, 1.04% | 1.26, 1.39% | 2.03 s |
| Threshold 0.6 | 1.34, 0.99% | 1.79, 1.51% | 2.03 s |
| Threshold 0.35, and skips as multiples of 5 s | 1.37, 1.17% | 1.89, 1.67% | 2.03 s |
| **Rate inferred from skips, for soon work only (chosen)** | 1.36, 0.80% | 1.27, 1.35% | 2.01 s |

The statement above, that requests contain no information, was partly wrong. A skip that leaves the buffer reveals its target, and skip
buttons usually move by a multiple of 10 s. `rateFilter` tracks one position for each of five rates and weights those that fit the target.

The workloads skip by exactly 10 or 30 s, and the filter's prior is their mix of rates, so this is its best case. Real players also keep
a back buffer, which hides backward skips. As the worst case, a uniform error of up to 5 s was added to every skip of seeds 11 to 13.
Rebuffering then ranged from 9% lower to 12% higher than without the filter, 4% higher on average. The variant that sizes the must window
had a p99 seek wait of 2.58 s on one of those six traces, which is why it was rejected; the chosen one had at most 2.04 s.

Result on seeds 21 to 23, which were used for nothing else. Every p99 seek wait is between 1.98 and 2.03 s.

| Rebuffer ratio | `browse` | `scatter` |
|---|---|---|
| Demand API | 0.03 to 0.05% | 0.02% |
| CMCD, identical before and after | 0.04 to 0.07% | 0.03 to 0.04% |
| No CMCD, before | 1.45 to 1.70% | 1.68 to 2.22% |
| **No CMCD, with the filter** | **0.84 to 1.18%** | **1.22 to 1.47%** |
| Oracle: the true rate, from a session's first visible skip on | 0.46 to 0.81% | 0.76 to 0.95% |
| Oracle: the true rate with every request | 0.13 to 0.17% | 0.06 to 0.07% |

The gain is smaller in `playhead-bench compare stock --seeds 1011,1012,1013,1014,1015`: from 1.61 to 1.25%, and from 1.72 to 1.51%.
With CMCD, `browse` seed 12 has 0.105% before and after, so that target has little margin.

| Load, seed 21, with the filter | 0.41 | 0.51 | 0.61 | 0.70 | 0.81 |
|---|---|---|---|---|---|
| `browse` | 0.14% | 0.14% | 0.35% | 0.63% | 1.18% |
| `scatter` | 0.08% | 0.07% | 0.29% | 0.52% | 1.47% |

## A bound for policies that do not know the rate

This is a fluid model, in which every seek lands on cold segments. It favours the policy: all slots are always busy, only the first
segment has an encode latency, and the policy knows when each viewer will seek next.

1. Viewers play for T between seeks: 20.0 s in `browse` and 37.7 s in `scatter`, at a mean rate of 1.08. The must work of one such interval
   is `1.08 * (T + 4) + 2` seconds of media, and the capacity at load L is that over L.
2. A policy that delivers x seconds of media per second uses `x * (T - 1) + 1`. At L = 0.8, the mean of x is at most 1.78 and 1.57.
3. A viewer at rate r stalls for at least `1 - x / r` of the time. One viewer in 20 has rate 2, so x = 1.5 gives 1.25% overall.
4. The best allocation gives all viewers x = 1.5, and then raises the cheapest rendition to 2 first.

The result is **0.4% for `browse` and 0.9% for `scatter`**. A ratio of 0.1% needs a mean x of 1.93, and so a load of at most 0.74 and 0.65.
Inference is outside this bound, but a session reveals nothing before its first visible skip, and an oracle from that moment on
still measures 5 to 9 times the target.

[A real cluster](#a-real-cluster-at-3212737) shows the same seek waits and the same miss.

## Real players in overload

| Option | Result |
|---|---|
| Refuse after 8 s | Native HLS stops at once. The browser test fails this way if the stock timeout is set to 8 s |
| Always hold for 90 s | Not run: by their source, Shaka treats a timeout as fatal but changes rendition after a refusal, and hls.js retries refusals longer |
| **Hold for 90 s, but refuse after 8 s once the player has disconnected at 10 s (chosen)** | After 40 s without workers, hls.js, video.js and native HLS resume, and Shaka in 3 of 5 runs. In the failure that was traced, its audio was refused |
| Send headers early, or trickle padding | Not built: the digest is unknown, and padding changes the bytes |

A prefetch becomes must after 5 s, so that it is served within those timeouts. Alone, against 56 s, that took CMCD players at load 0.85 from
0.09 to 0.19% rebuffering to 0.02 to 0.13%, and left the others within 0.12 points. A request that follows an abandoned one is now a seek, even
for the next index. That took the p99 seek wait without CMCD from up to 3.5 s to at most 1.1 s.

The target of 0.2% without CMCD is still missed: 1.3 to 2.3% at load 0.85. Background work has only 2% of the slot time there, so it is
not the cause. A soon window of 3 or 5 segments gave 1.6 to 2.7%, and a lead of at most 20 s changed nothing. The bound above applies.

After a seek Shaka still waits for the preceding segment (0.48 s), and then for its own (0.33 s more). Both are must from the first request,
which does not tell Shaka from other players.

## Shaka's two open requests

The browser test of overload failed under CPU load. The first guess, that Shaka had changed rendition, was wrong: the title has one, and
request logs showed a fatal error. Shaka has two requests open in each track, and makes two attempts at each. The estimate followed the later
request, so the earlier one had a demand of its own, which the scheduler ranks as a seek. Other players received several segments while it waited.

| Change, cumulative | Passed, with 10 to 12 copies at once on 32 shared cores |
|---|---|
| None | 1 of 6. Shaka stopped in 4, and in 1 the test read the end of an empty buffer |
| A retry of either request is not a seek, and keeps the other's demand | 5 of 12. Shaka stopped in 7 |
| **The estimate starts at the earlier request, and after 5 s its position stays before the missing segment (chosen)** | 10 of 10, and then 8 of 8 |

The two parts of the last row were not measured separately, and the machine's load was about 50 for it, against 80 for the row above.
Simulated `browse` and `scatter` at load 0.80 (seed 4) are unchanged. Shaka still stops if one segment takes over about 17 s.

## The failure that remained

The test still failed in 2 of 5 copies at a machine load of 90. The guess that the estimate was wrong again was itself wrong: a log of
every demand and claim showed the right windows, and a playing session that was **waiting for admission**. Two faults combined:

1. While the only worker is paused, both shards refuse. One accepts slightly before the other, so titles move away and back. Each move
   made a playing session a new one.
2. The test's 40 newcomers state a later position in each round. The gateway took that for playback, and a shard without slots admitted
   every playing session. They then used the slots for 8 s or more, and Shaka's two attempts ran out.

A session is now `Playing` only after a delivery of video, its ID is the same on all gateways, and the router restates its admission to
the next shard. With these and the ledger, 5 of 5 copies passed at a load of 94. The test is unchanged, and the parts were not measured
separately. `TestPlayingSessionsKeepTheirAdmissionThroughFailovers` covers the same pause without a browser.

## Reaching the top rendition

While a player outruns the encoder, its bandwidth estimate is the encoder's output rate: a small multiple of the real bitrate. A lecture
of 0.9 Mbit/s declared 5.1 Mbit/s on average. The first guess, that waits must be hidden by pacing every response to a constant latency,
would have delayed ready segments, and was not built.

| First 1080p picture, 3 slots, one run each | Before | After |
|---|---|---|
| hls.js, lecture: `AVERAGE-BANDWIDTH` from the source's bitrate | 6.9 s, and 360p again 2 s later | 6.8 s, and it stays |
| Shaka, lecture: a CMSD estimate | Not in 22 s | 6.5 s |
| Shaka, noisy video: the estimate needs two samples | Not in 22 s | 20.8 s |
| The same with one sample | | 2.4 s |
| Both, colour bars with 2 kB segments | Mostly 360p | Mostly 360p |

Shaka chooses after 128 kB, and then not for 8 s, so the first estimate can come from audio. It ignores responses under 16 kB: the browser
test's first medium had 14 to 18 kB, took 20.1 s once, and was replaced by a larger one with the same limit. The estimate uses the gap between a
response and the next request. `TCP_INFO` would describe the link to a proxy. At 2 Mbit/s both players stayed at 360p without a stall.

## Admission and download tools

All figures are simulated. `linear-arrivals --stock` at 150% and 300% load rebuffered 16 to 38%: a player that prefetches stated no must
window, so admission saw no load, and its estimate expired during a long hold. With both fixed it is 5 to 6% on 100 workers, and 0.00% with
CMCD or with every rate set to 1. The rest is viewers at rates that the gateway cannot see, who are served at rate 1.

| 256 requests beside 5 viewers on 3 slots, 4 seeds | Late segments before | After |
|---|---|---|
| No session, or a new one for each request | 0 | 0 |
| 256 sessions, which now stay bulk unless all would fit as viewers | 74 to 152 | 0 |
| 256 players with playlists from another address, which newcomers now displace | 57 to 329, seek p99 19 to 70 s | 55 to 100, 6 to 14 s |

Players from the viewers' own address cannot be told from viewers. Displacing only those admitted after their client's queue had formed left a
p99 of 27 s on 100 workers, against 5 to 7 s, because a burst is admitted before it queues. Stock viewers without CMCD rebuffer 1.5 to 6% beside a tool,
against 0.5 to 3% alone. A bulk floor of 20 s instead of 2 s gave 1.2 to 4.6% and halved the download, so it was left out.

On running clusters of 3 slots, no segment was late beside 64 or 256 requests, with either encoder. With ffmpeg, 256 requests received nothing
until their delay was limited to 60 s, and then 166 segments. With 6 stock viewers playing and 12 arriving, fake encodes gave no rebuffering at machine
loads of 40 and 63, and 4.6% in an earlier build at load 75. ffmpeg gave 6.2%, 2.1% once admission counted their audio, and 0.85% with a soon window
of up to 5 segments, which doubles the simulated seek p99 on `scatter` and was left out. These are single runs on an oversubscribed machine, where slot
time was twice the reference cost and viewers with the demand API rebuffered 10.9%.

## A real cluster at 3212737

```sh
scripts/measure-load.sh "browse --peak-load 0.88 --workers 24 --seconds 50 --seed 22" \
  "--workers 24 --worker-slots 1" --stock --cmcd --report report.json
```

On a 32-vCPU AMD EPYC virtual machine, at loads of 0.80 (seed 22) and 0.82 (seed 23). A run has about 60 cold seeks, so the
p99 is the maximum.

| Player | Cold seek wait p99, seed 22 | Rebuffer, seed 22 | Rebuffer, seed 23 |
|---|---|---|---|
| demand API | 2.042 s | 0.020 and 0.025% in two runs | 0.026% |
| stock with CMCD | 2.045 s | **0.120% (miss)** | 0.062% |
| stock | 2.036 s | **0.919% (miss)** | **0.780% (miss)** |

## Runs, with the costs of real video

All figures above use the fake encoder, whose segments need no pre-roll. With the reference archive, the simulator first showed 17% rebuffering, also with CMCD.
That was its own fault: calibrated titles listed no track, so the gateway ignored their requests. The true figure was 3.9%, and had two causes.

1. The soon window had one segment, so each segment paid its own pre-roll.
2. A longer window alone gained little, because **the scheduler cancelled most runs**: 1,950 in a trace, against 443 with the demand API. A player receives a
   segment, and moves its window, before the worker has reported that segment. The run then looked unneeded.

Rebuffering on `scatter`, 100 workers, 2 seeds, cumulative:

| Change | 0.89 | 0.7 | 0.89 with CMCD | 0.89, fake encoder |
|---|---|---|---|---|
| None | 3.90% | Not run | 0.22% | 2.86% |
| A soon window of 3 or 4 segments | 3.57% | 1.48% | 0.12% | 2.93% |
| A run is kept if its next segment is needed | 2.34% | 0.51% | 0.09% | 2.92% |
| A window of 12, and a request ranks at most 6 s behind a playhead at rate 2 | 1.92% | 0.25% | 0.16% | 2.86% |

The chosen window has 8 segments: 3.28 to 1.45% at 0.89, and 1.45 to 0.18% at 0.7, on three other seeds. Stating a rate of 1.5 or 2 instead raised the charges,
so newcomers waited for up to 77 s. Without the rate filter, rebuffering was 3 to 20% higher, so it stays.

**The target of 0.2% is still missed at 0.89.** The bound above applies: the workers can deliver about 1.4 s of media per second to each viewer, and one viewer in 20 needs 2.

On real processes (3 fake workers on 4 shared cores, `--fake-cost 200ms --fake-gops 8s`, 30 s at a peak load of 0.7, two seeds, one run each), c36299b rebuffered
3.2 and 1.6%, and this version 0.28 and 1.6%.

## The price of the remaining rebuffering

Simulated `scatter` at 0.89 with the reference archive's costs, 5 seeds. Viewers at rate 2 have 66% of the stall time, and those at 1.5 another 22%.
Pre-roll and cancelled work take 23% of the slots, which leaves about 1.45 s of media per second for each viewer. 0.2% needs about 1.9. **None of these was kept.**

| Change | Rebuffering | Cold seek p50, p99 |
|---|---|---|
| None | 1.84% | 1.11, 2.22 s |
| Cheap titles and renditions rank as rate 2 first, and others by the probability of each rate: five settings | 1.73 to 1.95% | 1.12, 2.21 to 2.37 s |
| A soon window of 15 segments | 1.88% | 1.11, 2.29 s |
| Runs have the intervals of rate 2 | 1.36% | 1.26, 2.63 s |
| The same, with fewer restarts of suspended runs | 1.12% | 1.23, 2.68 s |
| `IdleWaitWeight` 0.3, or 0.1 | 1.32%, 1.04% | 1.22, 2.38 s; 1.27, 2.51 s |

I expected the order by cost to halve it. But slides stalled as before, in runs that had slack at rate 1 and were suspended. Every real gain came from splitting seeks less.
