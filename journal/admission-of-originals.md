# Admission of originals

## Problem
Nothing admitted the viewers of an original. With 200 viewers on a source that carries about 125, everybody rebuffered 38% of the time, and delivery
fell from 51 to 35 MB/s. Four resources can be the limit: the workers' CPU, the source, the store and a gateway. Only the first has a known size.

## Where to decide
| Option | Result |
|---|---|
| An account in the schedulers' ledger for each session | Not built. It needs 50,000 more sessions and title subscriptions, a size for the source, and a scheduler for each play |
| A limit on all of a gateway's remuxes, with priorities | Not built. One slow title or worker would then delay playing viewers |
| Each gateway measures its own calls, and limits only newcomers | Chosen. A call's latency includes the worker, the source and the store, and there is no state to share. A playing viewer costs two mutex operations for each call |

The retry times, the held stock players, the `waiting` response and the count in the status are those of the gateway's [existing limit](saturation.md).
The schedulers contribute one number: the CPU time of remuxes over what admitted encodes leave them. It is the only signal that precedes a queue.

## The rule
`capacity.Meter` has two limits.

1. **A window, for bursts.** A newcomer starts only while fewer calls are open than have ended within the base latency plus 0.5 s. By Little's law that bounds the queue
   before any call has been slow. A start needs two GOPs at once, so the queue shows while the steady load is still below the capacity.
2. **A measured capacity, for the steady load.** The rate of two or more seconds with a mean wait over 0.25 s is the capacity. Newcomers wait above 85% of it.
   Without further waits the limit grows again, with the cube of the time.

A model of one queue (`meter_test.go`) has viewers who never leave, and a sustainable load of 94% of its nominal capacity. Playing viewers after 2 minutes, in percent of that capacity:

| Cumulative | One gateway | 100 gateways | Longest latency, s |
|---|---|---|---|
| Limit at 90% of the highest rate of one second | 95 | Not run | 4.9 |
| The first sample ends at once, a 12 s mean counts too, 85%, and a wait of 75 ms confirms the limit | 91 | 96, with a growing queue | 2.4 |
| Nobody starts during a wait, and a long saturation gives its mean rate | 91 | 96 | 1.9 |
| The capacity is a mean of saturated seconds (chosen) | 93 | 95 | 2.5, in the first burst on 100 viewers' capacity |

**Wrong guess: that a limit on the delay keeps a margin.** An admission is permanent, so each dip of the load added viewers until the queue no longer drained.
Without departures the model still ends near 100%, since the base latency follows a standing queue after a minute.

## Egress
A write returns when the kernel has the bytes, so it shows no saturated link. A response therefore counts until TCP has no unacknowledged packet.
That alone would take a population of slow clients for a full link, so it applies only while three connections have packets in the machine's own queues.
A limit further along the path is not detected. With a pacing discipline such as `fq`, slow clients can still count: that was not tested.

250 viewers on a link of 400 Mbit/s (`tc` with `htb`), which carries about 110. One run each:

| Cumulative | Rebuffering, % |
|---|---|
| Each response of at least 32 KiB is one operation | 3.4, 1.4 |
| Responses weigh their size. Fast audio had halved the mean wait | 0.6 |
| A newcomer counts as load before its first response | 5.2 |
| The capacity is a mean (chosen). Flows that share a link end together, so the best second had 1.8 times the link's rate | 0.07 |

## Result
`playhead-bench originals --seconds 60 --title-duration 6m` on four cores of a shared AMD EPYC VM, with one core each for the worker, the gateway, the store and the tools, and `--prepare copy`.
All viewers arrive within 15 s. A role's CPU time was limited with SIGSTOP and SIGCONT, as in `BenchmarkSaturation`. All but the first case use `--original-digest-only`.
"Off" is the same code with a meter that always answers free. The runs did not alternate, and precede a few small changes, such as the bound of 2 s on the base latency, which was 1 s.

| Limit | Viewers | Waiting | Rebuffering, % | Off, % |
|---|---|---|---|---|
| Store nodes on 0.1 cores each | 220 | 137 to 161 | 0, 0.11 | 24 |
| `--source-bytes-per-second 50e6` | 230 | 142 to 165 | 0, 0.003 | 48 |
| The worker on 0.3 cores | 260 | 179 to 211 | 0.075, 0 | 46 |
| The gateway on 0.2 cores | 300 | 178 to 211 | 0, 0.039 | 56 |
| The link above | 250 | 137 to 176 | 0.007, 0.006 | Not run |

A third round, after remuxes had become cheaper, gave 0% for the store (280 viewers), 0.01% for the source and 0% for the worker (280).
**The gateway on 0.2 cores then failed with 400 viewers: 7.1% and 16.6% in two runs.** Nobody waited for 10 s, and then delivery collapsed for 5 s and the gateway lost store nodes.
The probable cause is that requests queue for its CPU outside the measured calls, and that its own limit starts only at 250 sessions. Not tried: counting that delay in `AdmitToOriginal`.

The store pays most for the margin: it delivered 26 to 41 MB/s, and 42 to 67 without admission, probably in larger batches.
The worker on a whole core, before [pairs](paired-segments.md), had 0.004% with 500 viewers, at 90% CPU use. The limited worker used only 73% of its share, and the status
blamed the source, because its share is unknown to the scheduler. The store's own measure of its rate missed a store that lacks CPU time, so the status follows the time of commits.

## A switch to an encode
Any delivered video made a session `Playing`, which the ledger admits before all newcomers. A viewer of an original now stays a `Newcomer` for encodes.
A stock player's refused request ends with 503 after 1.5 s instead of being held. In Chromium, hls.js then fetched the same segment of the original, and played 30 of 30 s.
Shaka's switch was admitted in that run, so its reaction to a refusal is untested.

## Rejected: the same meter for the gateway's CPU time
`BenchmarkSaturation/gateway` with 1,000 cold viewers of encodes rebuffered 0.0006% at twice the capacity, and 1.2% at three times. With 1,600 viewers of 5 titles it was 0.06% at three times.
Counting CPU milliseconds as operations gave 0.15% at three times, but 278 segments/s instead of 447, and only 64% of normal afterwards. **Wrong guess: that CPU time follows the sessions.**
That gateway uses its whole share from about half of its capacity on, probably because less load means smaller batches. So a surge of three times can still suspend started sessions.

## Open
An [independent test](admission-test.md) has since changed the handling of failovers, of pauses and of the gateway's CPU delay.

- An admission is never revoked. After a loss of capacity, all playing viewers of originals share the shortage.
- Waiting sessions have no order.
- The window grows slowly on a slow source: at 1.85 s for each call, 2 of 300 viewers who arrived in a minute waited over a second (modelled).
- A lasting rise of the source's latency by over 0.9 s ([at first 0.25 s](delay-or-queue.md)) looks like a queue, and makes newcomers wait for up to a minute. Above 2.25 s it does so for as long as it lasts.
