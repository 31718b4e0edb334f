# Splitting urgent segments across workers

With real video on single-core workers, commit 3212737 missed the 3 s deadline at every load ([real-video-benchmark.md](real-video-benchmark.md)).
One 1080p segment takes one core 2.9 s, while most other cores encode far ahead.

Unless a row says otherwise, figures are simulated: 100 workers, 2 shards, peak load 0.9, 150 s, and 3 to 11 seeds. Quantiles are means and
counts are sums. The policy changed between rows, so compare within a row. Commits fe4166a to 6eeec88 read each variant from an `X_` environment
variable. Two harder models stand in for real video:

- **mixed**: `--fake-cost 1.4s --fake-gops 2s,4s --fake-slow-ratio 0.05 --speed-spread 0.25 --round-trip 3ms`
- **long GOP**: `scatter` at 0.8 with `--fake-cost 1.4s --fake-gops 10s --speed-spread 0.25`

## How parts travel

| Option | Result |
|---|---|
| Through the store | Not built. Each part would need a synced write on every store node, and a deletion |
| From worker to worker | Not built. It needs a port on every worker and a connection for most splits, and a lost joiner loses all parts |
| **Through the shard's claim streams** | No new connection. The shard keeps the parts, so a lost joiner costs one message. On real machines, a part spends 0.01 s in transit (p99 0.04 s), and the join and publish take 0.07 s (p99 0.25 s) |

Parts now go from worker to worker: see [parts-between-workers.md](parts-between-workers.md). [long-preroll.md](long-preroll.md) replaces several rules below.
Safety does not depend on the route. The joiner checks that the parts tile the segment, and publishes it like any other.

## What each rule gains

| Rule | Workload | Without | With |
|---|---|---|---|
| Even parts, against tuned `edf` on whole segments | `browse`; `scatter` | p99 1.98; 1.98 s | 1.08; 0.88 s |
| `edf` with even parts and exact costs (`edf-split`), for comparison | `browse`; `scatter` | | 0.99; 0.97 s |
| A wait target that rises as the queue loses slack | mixed `scatter` | `edf-split`: p99 10.2 s, 13,221 late | 2.25 s, 11 late |
| Parts sized for their pre-roll and their worker | mixed `browse`; `scatter` | 1.86; 2.09 s | 1.71; 1.92 s |
| Weighing the wait saved against the CPU spent, with the target taken from the queue | long GOP | 7.9 s, 2,505 late | 2.6 s, 18 late |
| A margin of 1.4 for titles with no timed encode | `browse`, 10% slow titles | 1.49 s, 2 late | 1.25 s, 0 late |
| Restarting a whole encode in parts when a viewer skips onto it | the same | waits of 3.06 and 3.09 s in 5 seeds | at most 2.43 s in 6 |
| Starting a run early enough for its last segment | long GOP | 4,788 cold waits | 4,042 |
| Faster workers first for urgent work | long GOP | 53 late, seek p50 1.40 s | 39 late, 1.32 s |
| The seek discount | `browse` | p99 0.856 s, rebuffer 0.013% | 0.845 s, 0.013%: **deleted** |
| A tighter target for the segment at the playhead | `browse` | seek p50 0.64 s, rebuffer 0.012% | 0.49 s, 0.039%: **rejected**, the next segment stalls |
| Parts that cannot be preempted | long GOP | 95 late | 217: **rejected** |
| A lower floor for look-ahead work | long GOP | 53 late | 64: **rejected** |

So splitting is the gain on the fake encoder, and any deadline order gets it. The rest of the policy keeps that gain from turning into overload.
The discount still helped `overload` (3,461 late against 4,281), which [admission](admission.md) now handles.

## Failures and wrong guesses

- **Splitting feeds itself.** Parts cost CPU, which shortens look-ahead, which makes more segments urgent. The first control was the mean slack of the
  running claims. Parts themselves pulled that down, and one step of its offset separated p99 1.9 s from 28 late segments. The slack of the queue's
  head has no such cliff.
- **Runs collapsed the same way.** A run ended wherever its next segment would be a little late. Once the whole queue lagged, every run had one segment
  and paid 4 s of pre-roll on average. Ending a run is now the same trade as adding a part.
- **Greedy search from the time left.** The restart rule compared two parts with what remained of the running encode, found no gain and never
  tried five.
- **The workers ignored the part.** One field was not passed on, so every part encoded and published the whole segment. Every test passed and only the
  simulator split. The chaos scenario for parts found it, from a join counter of zero, and now requires joins.
- **The simulator hid the cost of preemption.** On real video, preempted claims with no slack overran, were hedged and restarted: 11% of slot time was
  cancelled, with 843 hedges and 2 late segments in one `browse` run (p99 2.22 s). In a pool of 100 a slot is free every 10 ms, so urgent work now waits
  up to 150 ms before it makes a victim late. The same trace then had 378 hedges, none late, p99 2.10 s, and half as many cold waits.
- **Seeks raised the wait target.** The three segments after a seek have no slack for a moment, even with idle workers. Counting them only once they
  have queued for 0.3 s cut the fake encoder's p99 on real machines from 1.29 to 1.04 s.

## The first 20 seconds

Viewers arrive in the first 20 s of a trace. The load is constant, but most of it then comes from plays, which pay for pre-roll and parts while nobody
has a buffer. A 100 s trace scores the second half of that time. These runs are of
commit 9bf5dc3 on 100 real machines, at a peak load of 0.89. Other tests shared their network, and gateways lost packets and up to 41 s of CPU time to their hosts.

| 100 s, three seeds | Late | Cold p99 | Note |
|---|---|---|---|
| ffmpeg, `scatter` | 5, 3, 20 | 2.58, 2.19, 2.94 s | The late waits examined, up to six a run, began before 21 s |
| ffmpeg, `browse` | 0, 0, 0 | 2.05, 1.90, 2.20 s | |
| Fake, `scatter` | 28, 0, 0 | 1.79, 1.35, 1.36 s | In runs 1 and 3, demand statements timed out after 2 s |
| Fake, `browse` | 51, 54, 0 | 2.90, 2.13, 1.19 s | The same in runs 1 and 2 |

The mixed model has the same late segments at 10 to 24 s: 70 in 30 seeds of `scatter`. No rule removed them.

| Rule | Late |
|---|---|
| Splitting further when a segment would end after 2.5, 2.1 or 1.7 s | 87, 94, 302 |
| No admission limits; lower floors for plays and seeks | 72; 78 |
| A minimum target of 1 s; a target that rises 0.5 s earlier | 102; 125 |
| A target that rises with the growth of the load | 67, and the fake encoder's p99 rises from 1.09 to 1.29 s |

A minimum target of 0.6 s instead of 0.7 s cut the fake encoder's p99 by 0.04 s and raised the mixed model's by as much. Real video matters more, so it was reverted.

## A hedge that kept the cluster saturated

A whole encode that exceeded its estimate was hedged once half of its deadline had passed. When the hosts' steal time rose from 2% to 6%, 200 s runs at 89% load
had 469 (`scatter`) and 357 (`browse`) late segments. No viewer ever built a buffer, and 10 to 12% of slot time was cancelled.

- The first guess was the 0.6 s target. Commit 9bf5dc3, with 0.7 s, then had 142 late on a trace on which it had had 3.
- The second guess was slower processors. A new calibration matched the old one within 1%.
- In a backlog, nearly every segment is past half of its deadline, so the rule fires on ordinary estimation errors.

| Mixed `scatter`, 20 new seeds: late segments | Load 0.96 | Load 0.86, 100 s |
|---|---|---|
| Always hedging early | 3,237 | 51 |
| **Only while the wait target is under 1.2 s** | 699 | 26 |
| The same limit on restarts in parts too | 608 | 28 |

On real machines with the same steal time, `scatter` then had 116 hedges instead of 1,815, and none late in that run.

The fake encoder's p99 in that series was 1.44 to 1.97 s, against 1.04 s in earlier runs with 1 to 2% steal time, and 90% of its waits were cold instead of
about 30%. The code changed between them too, and no paired run separates the two causes.

## Costs

- Splitting takes about a third of the spare capacity at 89% load, so buffers are shorter. When 30% of the workers vanished for 30 s, 224 segments were
  late, against 34 before.
- On 4 workers, three split segments queue behind each other (p99 2.6 s against 2.5 s). The segment at the playhead may now use half of the workers, and
  the others a quarter. The median seek there falls from 1.63 to 0.93 s, and rebuffering rises from 0.06% to 0.67%, because playback starts sooner.
- Each part starts with a keyframe, and the stored segment keeps those bytes.
