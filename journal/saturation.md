# Admission when the store, a gateway or a scheduler is scarce

## The problem

Admission counted only worker slots. With plenty of workers, every newcomer was admitted, and look-ahead and background work filled
the store. The aim was 90% of the peak rate of delivered segments at three times the capacity of any role. The first design collapsed there. [The second](#the-second-design)
kept 50 to 100%. [The third](#the-third-design) **holds on a scheduler, and misses on a gateway in some runs.**

## The first design

A shard knew no capacity but that of the slots, so it followed queueing delays (`dispatch/congestion.go` in f3079a9).

| Choice | Reason |
|---|---|
| The store's delay is the median time of finished publishes, less its recent minimum | The age of unfinished ones would let one cut-off worker stop admission. Without the minimum, so would a slow disk |
| A gateway's delay is the age of an echoed timestamp, or of its queued reads | The echo covers the CPU and the link of both the gateway and the shard |
| Above 100 ms the look-ahead horizon shrinks. Above 300 ms it is 1 s, and newcomers wait | Far work goes first. 300 ms is where the publish window halves |
| Both limits rise by half the encode cost, up to 500 ms | Large segments vary more, and their look-ahead is slow to rebuild |
| Admission resumes at a rising rate, which doubles the sessions in 4 s | Free slots would admit the whole queue at once |
| A worker with 16 unfinished publishes beyond its slots requests only overdue work | 16 workers could queue 4,096 publishes before the first report of a delay |
| Newcomers' held requests get half of a gateway's open files | Each waiting viewer holds three connections |

None of these values was tuned, and the parts were not measured one by one. `simulate` gives byte-identical reports before and after, for
`browse`, `scatter` and `archive` at a peak load of 0.89 with 1 s and 3 s encodes. Its publishes take a constant time.

## On real machines

`scatter`, 4,096-byte segments, 16 workers at a 0.5 ms cost. 1,500 viewers play for 75 s, and the others from 15 s to 55 s. Rates cover 25 s
to 55 s. One run each, over several commits. The network is a user-space tunnel that other tests shared, and a process has at most 20,000 open files.

| Store: 3 single-core machines | Segments/s | Rebuffering | Afterwards |
|---|---|---|---|
| 3,500 viewers | 2,132 | 0 | Normal |
| 5,200, the peak | 2,886 | 0.3% or less | Normal |
| 10,000 | 2,815 | Up to 6.6% | p99 0.32 s from 60 s |
| 16,000, all workers killed and restarted at 35 s; two runs | 1,512 and 1,531 | No report | **Not recovered at 75 s** |
| The same with 4 gateways on the one machine, and 6 load processes instead of 3 | 812 | No report | **Not recovered** |
| 18,000 (2,000 throughout), without the last two rows of the design | 822 | No report | Not recovered |
| The same, also without the limits on delay | 725 | No report | Not recovered |

The store did not stop in the failed runs: one shard went on handing out 600 to 1,900 claims a second where that was recorded. The rate of demand
statements fell instead, and the load generator never finished. The gateways' machine logged SYN floods, and over all runs had 1.8 million
listen queue overflows. So the probable cause is the connections of waiting viewers, each of which a seek or a timeout replaces. The runs do not
separate the gateway from the tunnel and the generator.

| Gateway on one core | Scheduler's admission alone | Also refusing new sessions |
|---|---|---|
| 2,500 viewers | Not run | 1,485 |
| 3,500, before lone requests were limited | 817 | Not run |
| 7,000 and 7,500 | 297; p99 0.9 s from 65 s | 720 |

- **Wrong guess: a waiting viewer is cheap.** It restates its demand every 2 s and holds three requests. Over half of a saturated gateway's CPU
  time was outside the request handlers.
- A saturated gateway misses heartbeats. In one run its shards changed state 31 times and its watch moved 13 times, and each time it restated everything.
- Far fewer sessions waited than had arrived. A first segment request can overtake the demand and count as a lone request, so those now wait too
  while a limit applies.
- **Refusing new sessions** while goroutines wait 80 ms for a CPU kept rebuffering under 3% for 25 s of the surge, and then failed too. It also
  refused viewers for 8 s at 60% CPU use. The commit "Try refusing new sessions on a saturated gateway" has it; the next one reverts it.

## The second design

`BenchmarkSaturation` in e2e stops one node whenever it exceeds a share of one core. Half of its capacity plays throughout, and the surge
arrives within 5 s and stays for 50 s. Rates cover its last 40 s. Segments have 4,096 bytes, the worst case: a refusal on a new connection
takes about 0.25 ms, and a cold segment with its statement 0.45 to 0.65 ms.

```sh
go test ./e2e -run NONE -bench Saturation/gateway -benchtime 1x -saturation.viewers 900 -saturation.factor 3
```

The gateway's capacity was to be only a rate in the ledger. But a viewer of ready segments or of an original needs nothing from a scheduler,
so the gateway applies the same rate (`internal/ramp`) to the start of every session. The price: that queue has no order, and a session that
moves to a saturated gateway waits in it too. The limit on held requests stays, because stock players cannot be told to wait.

| Cumulative; gateway on 0.2 cores of a busy machine, one run each | Cold, segments/s (peak 325) | Ready (peak about 505) |
|---|---|---|
| The ramp, and waiting clients that poll at most every 8 s | 77 | 62, at 4.5 times the capacity |
| Polls that slow down as the queue grows, segment requests only after the first answer, backoff after a timeout, and heartbeats that allow for the gateway's own delay | 281 | 233 |
| **`Accept` yields, and skips abandoned connections. The generator gives waiting viewers their own connections** | 314 | 485 |

The parts of one row were not measured separately. **Wrong guess: a quick refusal is enough.** Once the backlog passed the clients' 2 s timeout,
no refusal reached them, and their retries alone needed twice the CPU.

| Scheduler on a busy machine, one run each | Before | After |
|---|---|---|
| A waiting session's unchanged demand is not sent again (0.04 cores, 4,500 viewers) | 344 | 656 |
| Rejected: no shedding of look-ahead work while the rate is 0 (0.06 cores, 6,000 viewers) | 1,471 | 1,104 |

**Wrong guess: the round trip shows a saturated shard.** Each worker waits for its answer, so no long queue of messages forms. On 0.1 cores all
4,000 viewers were admitted, and got 600 segments/s with 35% rebuffering. A shard now reports that must work queues while slots are idle.
With that, 6,000 viewers got 1,449 with 27%.

### Result

ebba65b against 2ae22aa, alternately, three runs each on a 32-vCPU AMD EPYC virtual machine that ran all ten cases at once. Each commit
uses its own load generator. "Afterwards" is the rate 10 to 20 s after the surge, over the normal one.

| Case | Commit | Segments/s at 1x | At 3x | Rebuffering at 3x, % | Afterwards |
|---|---|---|---|---|---|
| Gateway, 900 cold viewers | Old | 279, 472, 456 | 159, 151, 176 | 71, 72, 71 | 0.62 to 0.81 |
| | New | 448, 453, 453 | 352, 358, 444 | **39, 24**, 0.4 | 0.96 to 1.11 |
| Gateway, 1,450 viewers of 5 titles | Old | 675, 652, 745 | 596, 586, 557 | 65, 65, 66 | 0.78 to 0.80 |
| | New | 727, 700, 728 | 550, 540, 611 | 0.1 or less | 1.04 to 1.07 |
| Gateway, 1,300 stock players, which prefetch | Old | 632, 589, 612 | 163, 276, 9 | 65, 56, 60 | 1.19 to 1.34 |
| | New | 660, 694, 763 | 558, 516, 635 | 7, 8, 6 | 1.38 to 1.53 |
| Gateway, 600 viewers (below capacity) of one title, 200 kB segments | Old | 300 | 330, 393, 376 | 52, 47, 46 | 1.10 to 1.15 |
| | New | 300 | 520, 493, 564 | 0.1 or less | 1.00 |
| Scheduler on 0.05 cores, 2,200 viewers | Old | 352, 400, 431 | 104, 487, 112 | 75, 36, 73 | 0.33 to 0.49 |
| | New | 1,113, **527, 483** | 1,339, **552**, 1,091 | 0, **27**, 0.9 | 1.01, **0.67**, 1.06 |

Two later changes aim at the bad runs. They ran only at a machine load of 160, so **their gain is not established**:

- In a bad gateway run, playing viewers lost connections to timeouts and seemed to wait behind the surge to reconnect. With 8 connections accepted
  per turn, rebuffering was 21, 20 and 0.1%; under the heavier load, 0.9 and 5% with **32 (chosen)**, 2 and 5% with 128, and 0 and 8%, at the lowest
  delivery, without yielding. None of those six was normal afterwards (0.70 to 0.83).
- In a bad scheduler run, the waiting count collapsed and returned, as after missed heartbeats and a restatement of all demand. A shard that
  is known to be behind may now miss them for 3 s instead of 0.6 s. One run each: from 361 segments/s with 38% rebuffering to 633 with 1.7%.

## The third design

Traces of the limiter's state, every 2 s, showed that each bad run had a reaction to slowness that added load. The steps below ran once
each on a machine at load 25 to 190, where a node's capacity varied by 30%, so only their large effects count.

### The scheduler, on 0.05 cores

| Cause | Change | Segments/s; rebuffering |
|---|---|---|
| | The second design, 4,500 viewers | 463; 0% |
| Less slack made runs shorter, so a segment cost up to five claims' share just when the CPU was short. A delay shows a shortage only once look-ahead has run out | Runs stay long. The ledger measures the claimed bytes per second while slots wait for the scheduler, and the part above its charges pays for admissions | 1,242; 0% |
| | The same, 7,200 viewers | 1,145; **26%** |
| A false failover ended the stream, and the new one had no limit: 5,000 sessions were admitted at once. So they were by one tick without a queue | The limit and the long heartbeat timeout outlast their cause | 997; 6% (load 160) |
| Taking in 6,000 waiting sessions used nearly all spare CPU for 14 s. Shedding look-ahead stopped the work that is cheapest | Beyond 200, waiting sessions queue on their gateway. No shedding | 1,606; 0.02% |

On the quiet machine, the last row took the rate at three times the capacity from 1,515 and 1,655 to 2,229 and 2,377.

### The gateway, on 0.2 cores

Timeouts are those of clients in one run, with 3,900 to 5,100 viewers of 5 titles.

| Step | Timeouts | Finding |
|---|---|---|
| A refusal needs no title and no session. Retries get times from a calendar | 28,567 | Most clients never got their retry time |
| `Accept` no longer yields | 2,387; 55,000 on the quiet machine | **Wrong guess: the kernel's queue costs nothing.** Playing viewers reconnect through it too |
| Refuse in `Accept`, before net/http | 80,614 | One goroutine among thousands accepted 150 connections a second |
| 16 more accept loops | 29,767 | The surge is answered in 6 s, and then admissions overshoot |
| Growth of 1 to 10% a second, by the delay. Suspension by its slope | 1,816 | Refusals take 8% of the CPU, mostly for the poller and socket options |
| **Raw descriptors: five system calls** | 0 | 3.8%. Newcomers at the end of the surge got 30 s, so afterwards was 0.67 |
| Doubling retry delays | 2,548 | Afterwards 0.95, but twice the refusals in the first 15 s. **Chosen: only the first retry is early** |

- **A saturated gateway took its own delay for a lagging store node.** Its watch moved 8 times in a run, each time with a snapshot of every title. Allowing for the delay left 1 and 3.
- One sample above 150 ms refused sessions, so a pause did. A queue now needs three, and until then a start is postponed.
- Suspending 8% every 2 s removed a quarter of the viewers, who go on sending requests for 2 s. It now follows the slope, and pauses.
- Rejected: parking the unread connections of waiting stock players. It gave 422 segments/s with 8,000 goroutines.

### Result

Three runs each, on a 32-vCPU AMD EPYC virtual machine that ran only five or six of these cases at once. The commits did not alternate. The share is the rate at
three times the capacity, over the best rate at or just above the capacity in the same round. At 277087a, whose own capacity was lower, two runs at 3x gave 740 and 519 on the
scheduler (4,000 viewers), 366 and 329 on a gateway with cold viewers, and 560 and 578 with 1,800 of 5 titles.

| Case | Commit | At 1x | At 3x | Share, % | Rebuffering at 3x, % | Afterwards |
|---|---|---|---|---|---|---|
| Scheduler, 4,600 viewers | ee5e97b | 2,178, 2,138, 2,043 | 2,096, 2,092, 2,037 | 96, 98, 100 | 0.002 or less | 1.05 to 1.09 |
| Gateway, 1,000 cold viewers | ee5e97b | 496, 505, 502 | 423, 487, 450 | **85**, 96, **89** | 8, 0, 3 | 0.92 to 1.02 |
| | 3724c4a | 462, 505, 506 | 354, 475, 464 | **77**, 94, 92 | 20, 8, 7 | 0.92 to 1.05 |
| Gateway, 1,600 viewers of 5 titles | ee5e97b | 804, 798, 706 | 681, 553, 679 | **85, 69**, 96 | 3, 6, 0 | 0.97 to 0.99 |
| | 3724c4a | 800, 801, 808 | 655, 721, 720 | **82**, 90, **89** | 5, 4, 3 | 0.88 to 0.98 |

3724c4a has 8 filters instead of 4, and a growth rate that falls linearly with the delay instead of with its square. The runs do not show a gain from that.
**The gateway misses the aim, and its cold viewers rebuffer more than at 277087a (0.05% or less)**, where the starved `Accept` kept most of them out.

## Why a gateway's delivery drops at its limit

Profiles and traces at 3x, on 0.2 cores of a machine at load 60 to 265, with 800 to 1,000 cold viewers or 1,300 to 1,600 of 5 titles ("ready").

- **Refusals are not the cause.** The filters take 3% of the CPU, about 0.05 to 0.09 ms for each refusal. A waiting viewer is refused about three times in 50 s.
- **Most peaks of the delay coincide with a garbage collection**, every 4 to 6 s, during which store reads fall by up to half. Between collections the delay
  is low, so sessions grow until no CPU is left to drain the next peak.
- **A delay adds connections.** Clients open one for each request that finds none idle. In a collapse, goroutines went from 1,600 to 8,700 in 10 s, and reads
  from 500/s to under 150, at the same CPU time. That their setup takes this CPU is an inference: no profile covers a collapse alone.

| Option, one run each unless two are given | Cold, segments/s; rebuffering | Ready |
|---|---|---|
| Unchanged, 800 and 1,300 viewers | 468; 0.07% | 823; 0.01% |
| **Wrong guess: the read permits.** 8,192 instead of 256 | 385; 16% | |
| From here 900 and 1,600 viewers. 256 MiB of garbage, and suspension from 1 s: sessions overshoot further | 365, 355; 23, 24% | 777; 1.7% |
| `Accept` yields after 32 connections, and later retries are spread over 9 to 30 s (177dd00) | 504; 0.02% | 807; 1.7% |
| After 8: requests time out before they are accepted | 500; 4.7% | 646; 19% |
| After 8, and growth of at most 5% a second instead of 10% | 485; 1.3% | 797; 0% |
| From here 1,000 and 1,600 viewers, all at once. Unchanged | 298; 16% | 506; 10% |
| 177dd00 | 360; 11% | 558; 16% |
| **After 64, and 5% (chosen)** | 373; 6% | 598; 6% |

Variants of 177dd00 ran ten cases at once on the 32-vCPU machine, three times. In the first round its vCPUs waited 577 s for the host, and in the others 9 and 91 s.

| Variant | Cold, segments/s | Rebuffering, % | Ready | Rebuffering, % |
|---|---|---|---|---|
| 177dd00 at 1x | 292, 491, 505 | 2, 0, 0 | 452, 790, 710 | 7, 1, 5 |
| At 3x | 307, 437, 390 | 5, 10, 6 | 464, 656, 680 | 5, 7, 3 |
| Suspension from 1 s | 255, 331, 414 | 19, 12, 7 | 252, 743, 414 | 27, 0, 21 |
| Yield after 96 | 298, 395, 419 | 12, 6, 7 | 450, 777, 633 | 13, 6, 11 |
| 128 MiB of garbage, up to 400% | 278, 474, 409 | 18, 5, 5 | 226, 746, 603 | 31, 2, 12 |

With a yield after 32, three runs of the variants had over 40,000 timeouts. After 96 none had 5,000, hence 64.

### Result

3ebb094 against ff5e751: three rounds on that machine, with these six cases at once. Its vCPUs waited 43, 2 and 2 s for the host.
The share is over the best rate at 1x of all rounds. The capacity of ff5e751 was not searched again.

| Case | Commit | At 1x | At 3x | Share, % | Rebuffering at 3x, % | Afterwards |
|---|---|---|---|---|---|---|
| 1,000 cold viewers | 3ebb094 | | 296, 385, 425 | 59, 77, 85 | 19, 21, 17 | 0.91 to 0.98 |
| | ff5e751 | 347, 490, 503 | 409, 501, 417 | **81**, 100, **83** | 2, 5, **18** | 0.91 to 1.01 |
| 1,600 viewers of 5 titles | 3ebb094 | | 611, 751, 729 | 76, 93, 90 | 4, 5, 5 | 0.91 to 0.98 |
| | ff5e751 | 727, 801, 807 | 374, 717, 816 | **46, 89**, 101 | **22**, 6, 3 | **0.80** to 0.99 |

**The gateway still misses the aim.** The worst 5 s with cold viewers rose from 51 to 111 segments/s to 248 to 299. But the worst run with ready
segments is worse, with 48,000 timeouts. The probable cause is the yield: once the queue behind it is as long as the clients' timeout, each
connection is closed soon after its setup and replaced, and the full queue also blocks the filters. Not tried: opening the newest connection first.

## The idle time after a surge

`playhead-bench load` played `scatter` for 45 s against a gateway pinned to one core of a shared 32-core AMD EPYC virtual machine, whose host took up to 13% of the time.
The cluster had `--encoder fake --fake-cost 20us --fake-segment-bytes 4096 --stores 1 --workers 2 --worker-slots 4 --background-bytes-per-second 100000` on three cores,
and the generator had two. The core carries 3,300 to 4,500 viewers, by the minute.

**Wrong guess: refusals or abandoned work take the CPU time.** With 15,000 viewers the gateway was 51 to 64% busy for the first 25 s, and no request timed out. The first queue
had stopped the starts at about 800 sessions, and 5% a second then needs 30 s. At the end, the filters took 4% of the samples, collections 5 to 8%, and the growth of stacks 3%.

| 15,000 viewers, one run each | Segments/s after 20 s | Finding |
|---|---|---|
| Up to 30% a second below a mean delay of 30 ms, reduced by the peak of the delay | 1,672 | 30 to 50% of the connections had no request yet at the filter, and went to net/http |
| And `TCP_DEFER_ACCEPT`, and a handler that grows its stack in one step | 1,875 | None had. The first peak stopped the growth for 6 s |
| **The same below 20 ms, without the peak** | 2,222 | |
| 20% below a mean of 40 ms over 2 s, without that stack | 2,080 | Stacks took 3.2 instead of 2.1% of the samples, which does not pay for the trick |

The chosen code also passes only as many new sessions as the credit covers. That was not measured alone. The process's CPU time would be a more direct signal than
the delay, but looks idle under a quota or a host's steal. Three rounds, in which the builds alternated:

| Build | Period | 5,000 viewers, segments/s | 15,000 | Share, % |
|---|---|---|---|---|
| Before | All 45 s | 2,047, 2,316, 2,467 | 1,245, 1,550, 1,944 | 61, 67, 79 |
| | After 20 s | 2,059, 1,858, 2,354 | 1,403, 1,808, 2,206 | 68, 97, 94 |
| After | All 45 s | 2,115, 2,309, 2,739 | 1,776, 1,986, 2,212 | **84, 86, 81** |
| | After 20 s | 1,852, 2,180, 2,592 | 2,006, 2,141, 2,509 | 108, 98, 97 |

The waits for reads and links were added to the signal after these rounds. One later pair, whose newer build also had other changes, gave 15,000 viewers 1,786 against 1,094 segments a second,
with 0.003% of rebuffering against none. 6,000 stock players with CMCD keep the core busy either way: 3,095 against 3,177 after 20 s, with 0.08 against 2.2%.

The first 15 s still miss the aim: the gateway refuses 1,300 to 2,200 statements a second, and waits about 4 s for
the first queue's delay to decay. In both builds, 5,000 viewers at times lose half of the delivery for 5 s. Statements need no turn, so they keep their rate while segments queue and clients open thousands of connections.

**A saturated worker keeps its throughput.** One core delivered 7.4 GB of originals to 500 viewers in 60 s, and 8.1 GB to 1,500, at 6.8 and 6.5 ms for each MB. Rebuffering was 0.002% in both.

**Memory.** By default the cache grows to a quarter of the machine's memory, which looks like a leak. With `--cache-bytes 32000000`, 5,000 viewers kept a saturated gateway at 270 to 320 MB for 95 s.
One such episode then raised it to 478 MB and 8,700 goroutines, which fell to 321 MB and 3,600 by 200 s. 10 s after the load it had 82 goroutines and 18 descriptors. Its live heap was then 63 MB, half of it the cache.

## Open

- On a gateway, the starts of the admitted sessions and the refusals compete for the first 20 s, and the limit is still found by overshooting it.
  A suspended viewer counts as rebuffering.
- A gateway at its limit still loses delivery for 5 to 15 s at times, also at 1x. Not tried: a limit on sessions from the measured CPU time of each,
  with a reserve for collections, and readmitting suspended sessions before newcomers.
- Waiting stock players reconnect after each timeout. With 4 KiB segments they got 66% of the peak at 217f193, against 61% before (one run each).
- A waiting viewer returns up to 30 s after a gateway has capacity. Through a proxy or with CORS, a refusal still goes through net/http.
- Real segment sizes, and several saturated schedulers, were not measured.
