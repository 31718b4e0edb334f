# A higher latency, or a queue

## Problem
[The peak](peak.md) deferred 105,000 starts while half of all cores were idle. [The meter](admission-of-originals.md) took each wait of 0.25 s for 2 s for a saturation,
and then limited the load to 85% of what had simply been offered. Two short delays of the store did that during the arrivals, and its recovery work after a zone's return,
when the mean call took 0.52 s instead of 0.16 s. The model of `meter_test.go` reproduces both once its viewers leave and are replaced.

## The first rule
[The second rule](#the-second-rule) has replaced it.
A lasting wait is a queue, and sets a limit, only with one of these:

| Evidence | Why |
|---|---|
| It is 0.9 s, or the latency is over 2 s | That threatens the deadline, whatever its cause |
| The load is 1.3 times that of 4 to 12 s ago | The surge explains it |
| It has risen in three consecutive periods of 1 or 3 s. Without a higher load, it must also exceed 0.5 s | A step raises the mean at most twice |
| The load is above 70% of a capacity measured in the last minute | Admission keeps a saturated resource near its capacity |
| It is a link's, or requests wait for the gateway's CPU | These keep their earlier rules |

A wait that is constant for 4 s, at a rate that has had no wait before, becomes part of the base latency. If it has set a limit, that takes 8 s at a 5% lower rate, and ends the limit.
The rule covers the store, the source and the workers alike, because a call's latency includes all three.

## Results
The tables are modelled. Ten gateways have 200 viewers each, at a third of the capacity, and 17 viewers a second are replaced. The table counts refused newcomers, as the range over six seeds.
The columns of single parts precede the last change of the next section.

| Extra latency | Before | Only the evidence | Only the base latency | Both (chosen) |
|---|---|---|---|---|
| 0.6 s for 2.5 s, twice, during arrivals | 270–537 | 0–7 | 270–537 | 0–7 |
| 0.04, then 0.18, then 0.41 s | 648–715 | 0–1 | 94–120 | 0 |
| The same, varying by ±50% each second | 604–711 | 18–423 | 99–712 | 3–317 |
| 0.3 s | 535–597 | 0 | 105–201 | 0 |
| 0.45 s, reached in 20 s | 681–726 | 6–438 | 130–475 | 0–12 |
| 0.45 ± 0.4 s | 721–821 | 122–720 | 550–802 | 46–272 |
| 0.8 s | 594–636 | 348–422 | 136–163 | 49–83 |
| 1.2 s | 771–822 | 716–808 | 666–819 | 558–663 |

**The price is a later reaction to a queue that grows slowly.** The longest latency in seconds, over eight seeds:

| Overload | Before | After |
|---|---|---|
| Twice the capacity within 5 s, 10 gateways | 1.1–1.2 | 1.1–1.2 |
| Within 40 s | 1.0–1.2 | 0.9–1.4 |
| At the pace of 150 s | 0.6–0.9 | 0.6–1.7 |
| Within 100 s, 3 gateways, nobody leaves | 0.8–3.0 | 2.2–2.6 |
| The capacity falls to just below the load, with sessions of 2 minutes | 0.6–0.7 | 1.3–2.4 |
| With sessions of 10 minutes | 0.9–1.3 | 1.8–2.4 |

On a running cluster, only the source was made the limit: `playhead-bench originals --viewers 230 --seconds 60 --title-duration 6m --source-bytes-per-second 50e6 -- --original-digest-only`.
Both versions ran at once, on the same five cores of a busy VM. Seeds 1 to 3 rebuffered 0.155, 0.186 and 0.114% before, and 0.054, **0.224** and 0.021% after. Seed 1 alone gave 0.130% after.
So one run missed the target of 0.2%, and these runs show no difference between the versions. Both are far above the [earlier 0.009%](stalls-and-failover.md#the-meter), for an unknown reason.

## What failed
| Option | Result |
|---|---|
| A constant wait is no queue once the gateway's rate has fallen by 10% | 4.8 s under overload. **Wrong guess:** that a gateway's rate shows the resource's. Shares move between gateways, and admission itself holds a queue constant |
| The reference rate is that of the latest sample without a wait | Up to 7.1 s. In an overload, the mean at that time includes saturated seconds |
| It needs 12 s without a wait, but a recurring queue may still pass as constant | Up to 3.8 s |
| Growth counts only above 0.5 s, at any load | Up to 5.5 s on one gateway, against 2.1 |
| The raised base latency is a mean, not a minimum | No clear gain: 575 refusals became 452 in one case, and 491 became 471 in another. Removed |
| Any wait on top of a raised base latency is a queue | 1.9 s after a loss of capacity, but 355 to 550 refusals at 0.45 ± 0.4 s |
| Waits over 0.9 s may become the base latency too | 175 to 205 refusals at 1.2 s, but 3.4 s in an overload |
| "Constant" allows a rise of a quarter in 2 s | 3.3 s in an overload, and 3.0 s after a loss of capacity. Now a sixteenth |

## What stands in the way
A gateway sees about 55 calls a second, so its rate varies by over 10%, and a queue at exactly the capacity looks like a constant latency.
Only the resource could tell them apart at once, by reporting its busy time. The schedulers do so for the workers' CPU time, but nothing does for the store or the source.
The count of deferred starts did not name the limit [yet](transfer-window.md), so the peak's results do not show how many came from links or from gateways' CPU time.

## A second check of a changed test
`TestOnlyARepeatedSaturationLeavesALongLimit` had its stall replaced by a real overload. Of ten mutations of the meter, both versions detected seven.
Only the new one detected a first doubling time of 24 s, and only the old one a long doubling time of 25 s. It now checks the long limit for 10 s more, and detects both.

## The second rule
The first rule still deferred 51,000 starts in the cut of [run 9](peak.md), and failed three reproductions. Each gateway judged its own 55 calls a second:
too few to tell a rate from noise, and a share that changes whenever viewers move or a gateway restarts.

### Where the counts are
| Option | Result |
|---|---|
| The scheduler estimates the capacity | Not built. Originals must play without a scheduler, and its restart would lose the estimate |
| Gateways exchange only their verdicts | Not built. A limit in one gateway's calls is wrong after each move |
| A scheduler adds up the gateways' counts, and each gateway applies the rule to the sum | Chosen. A move changes no sum. Without a scheduler, a gateway multiplies its own counts |

The scheduler also keeps the latest estimate and the admitted sessions, for a gateway that starts. That gateway waits up to 0.5 s for them before it listens.

### The evidence
A server that runs at the highest rate of the last 12 s would build a backlog from the starts of that time. **A rise of the latency is a queue if that backlog explains half of it.**
Under a delay the ends follow the starts, so their highest rate is above the load and there is no backlog. A saturated resource ends at a constant rate, so the backlog is its wait.
A steady rise over 12 s, a latency over 2 s, and answers after refusals cover what varying rates hide. A wait for the gateway's own CPU or link has a separate limit, so it no longer turns a delay of the store into a queue.

During any other wait, newcomers may raise the starts by a tenth. If the wait is a queue after all, that makes it grow.

Modelled, five seeds, in one process with the counts exchanged each 0.1 s. Starts that waited over 3 s, at a third of the capacity:

| Extra latency | First rule | Second rule |
|---|---|---|
| 0.8 s | 54–82 | 0–1 |
| 1.2 s | 287–414 | 1–4 |
| 0.8 s, during arrivals | 64–168 | 35–50 |
| 0.45 ± 0.4 s | 43–191 | 0 |
| The same, during arrivals | 186–745 | 7–19 |
| 0.6 s for 4 s of every 20, during arrivals | 32–159 | 30–43 |
| 0.75 ± 0.2 s, reached in 30 s | 25–84 | 0 |
| 0.75 s, reached in 4 s | 99–117 | **0–200** |
| A stall, and half as many calls again at once | 100–171 | 41–**210** |

The longest latency in an overload, in seconds:

| Overload | First rule | Second rule |
|---|---|---|
| 1,000 viewers in 27 s, for 440 | 1.7–4.5 | 0.5–0.8 |
| 15,000 in 60 s, for 7,500, on 30 gateways | 1.2–1.9 | 0.5 |
| 110 in 3 s, for 38 | 70–103 | 3.8–5.5 |
| The capacity falls to just below the load | 1.7–2.1 | 1.3–1.4 |
| Twice the capacity, with 0 to 0.3 s of varying delay | 1.9–3.7 | 2.0–3.9 |

The price: with departures, 79 to 90% of the capacity play in an overload, against 88 to 93%.

### What failed
| Option | Result |
|---|---|
| Only a latency that rises three times | 6 to 8 s in overloads, because the window holds a queue constant |
| A rise with no fall of the rate, as a surge | Up to 409 late starts for brief delays during arrivals |
| The backlog, without a restart after a fall of the ends | Up to 212 at 0.8 s during arrivals: the rise came from the step, and the backlog from the arrivals |
| A higher rate during the drain refutes the limit | Good in the model, and 16% of rebuffering on real processes. **Wrong guess:** that a queue is first in, first out. Reads share a source, so it ended 74 to 87 calls a second while its queue grew, and 100 in the drain |
| The limit grows until a queue of 0.25 s shows again | 27% on real processes. A start costs only about 4 s of playback, so each probe admitted a fifth more viewers. A rise of 50 ms after a burst now confirms the capacity, and a burst cannot exceed it |
| Any such rise confirms it | One seed of the stall had 1,380 late starts, because a varying delay kept renewing the limit. The rise must now follow a second without a wait |
| Only a wait that has ended lets a saturation recur | No gain, and up to 8.7 s in an overload with a varying delay |
| Refused calls count as 3 s of latency | A throttled source got 156 viewers for 80 |

### Open
- A delay that rises as steadily as a queue for several seconds still sets a limit, for about 12 s.
- An overload whose latency also varies by itself can admit too many: one seed of five reached 6 s.
- A source that refuses reads shows nothing before its limit, and a little burst capacity hides that for 3 s more.
- A source that queues requests and does not drop cancelled ones collapses under hedges and timeouts, with either rule: 76 and 81 viewers, at a capacity of 80, rebuffered about 80%.
- `TestASurgeSuspendsNoStartedSession` admits 1,200 sessions for a capacity of 1,000 before its first delay. Only a fixed limit on starts could pass it.
- Arrivals of a tenth of the capacity each second can pass it before the limit is set. One of six runs of the restart scripts admitted 218 viewers instead of about 190, and they rebuffered about 6% after two restarts.
  Its second queue was found a second late, which is fixed, but that was not repeated on real processes.
- Two control runs on a host with 25% of steal admitted 216 and 224 viewers, who rebuffered 3.5% and about 5%. In one, a rate of 101 ended a limit of 86 despite a wait. In the other, probably only one gateway's samples showed the queue.
  Such a rate now corrects the capacity, and a gateway takes a saturation that another has just found.
