# An independent test of the admission of originals

The tester is a model that wrote none of [that code](admission-of-originals.md). All runs used `playhead-bench originals --title-duration 6m --prepare copy` for 40 to 60 s,
with `--original-digest-only` unless the store was the limit. Two clusters at a time shared four cores of a busy VM. Each figure is one run.

## Problem
On 32 cores, 5,000 viewers on three gateways rebuffered 1.4%, and 21% while the host stole CPU time, with 42 to 64% of the workers' cores in use. One gateway had no late segment.

## A failover made a playing viewer a newcomer
A statement that takes 0.6 s moves its viewer, and only the previous gateway knew that it had played.

| Option | Result |
|---|---|
| Believe the client's position or sequence | Not built. Every newcomer could claim it |
| A signed ticket in responses | Not built. Stock players return none |
| Ask a scheduler before each refusal | Not built. It adds a call to each refusal, and state that a scheduler's restart loses |
| Gateways announce the hashes of playing sessions every 15 s, and a scheduler relays them in its heartbeats | Chosen |

With 230 viewers on a source of 50 MB/s, the SIGKILL of one of three gateways caused 10.2% of rebuffering before, and 0.008% after. One of two gateways: 0.072%.
At 50,000 viewers each gateway receives a computed 27 kB/s for that, or twice as much with scoped tokens. That size was not run.

A moved session also passes the gateway's own start limit, because all viewers move at the moment of the highest CPU delay. It is the first to be suspended
if that delay lasts. Only a unit test covers this part: the limit starts at 250 sessions for each gateway.

## A pause became the capacity
300 viewers arrived within 35 s on three gateways, at half of the worker's capacity. After a SIGSTOP of 1 s, two samples had long waits, and their mean rate became the capacity.
Over a pause and its recovery, that mean is just the offered load. The model's test had missed it, because its resource recovered within one sample.

| Cumulative | Viewers waiting at the end |
|---|---|
| Before | 57 |
| A time without ends, during an open call, is a pause, and the samples of its recovery do not count | 36. **Wrong guess:** a paused gateway may have no call open |
| No call need be open, and the limit of a first saturation doubles in 12 s instead of 60. All nodes paused for 1.5 s | 0, and none at any 5 s sample |

In another run of the last variant, a compiler took the cores twice for several seconds. That is a recurring saturation, and up to 101 viewers waited.
So a host that steals CPU time repeatedly still leaves a limit for about 35 s.

Workers stay at 85% of their cores by design, so 13 of 16 busy cores with waiting newcomers are no fault. 5,000 arrivals in 30 s need a computed 14 cores at the end of that ramp.

## A gateway without CPU time
The gateway had 0.2 cores, and 400 or 500 viewers. Requests waited up to 4 s for their turn, outside the measured calls, so the meter saw no saturation until the collapse.

| Variant | Rebuffering, % |
|---|---|
| Before | 2.8, and earlier 7.1 and 16.6 |
| The peak CPU delay counts as utilization | 7.2 |
| Its mean does | 0.009, 7.0. Each dip admitted more viewers. A third run lost its gateway for an unknown reason, and is void |
| The mean delay is added to each call's latency, and paces newcomers above 75 ms | 0.21, 0.002, 2.9 |
| The same, with the shorter first limit (chosen) | 0.003, 0.17, 0.007 |

In the run with 2.9%, the gateway admitted too many in the first 9 s, and then slowed from 72 to about 50 calls a second. Nothing since addresses that, so it stays open.
Holding newcomers back for the decay of the peak delay might, but would also do so for seconds after each pause.

## What held
| Case, at about twice the capacity or more | Result |
|---|---|
| Source, 50 MB/s | 0.008% of rebuffering |
| Worker, 0.3 cores | 0.025% |
| Store nodes, 0.1 cores each | 0% |
| Link, 400 Mbit/s | 0.14%. It had been 0.007%, and one run does not tell the shorter first limit from noise |
| Eight scripted playlist clients behind `deploy/nginx.conf`, with the source as the limit and one of two gateways killed | No error, and no later segment took over 1.8 s. Three newcomers were held for 10 s or more |
| Replacements of 8 s open GOPs, with one or both schedulers killed after 0.3 s, both paused for 2 s, or two of three workers killed. `up` restarts killed nodes | 1.4 to 1.8 s, and 3.3 s for the workers. Each had all 202 frames, and the same bytes on both gateways |

Real browsers were not run. The [surge of 18,000 stock players](bugs/surge-stalls-playing-viewers.md) needs more than four cores: it stalled 664 of 800 viewers, and 763 before the admission of originals.

## Changed tests
| Test | Verdict |
|---|---|
| `TestLongReplacementIsReadyInTime` | Stricter: the same input and 3 s, and it counts the frames |
| `TestACallLeavesAWorkerThatIsNoLongerHealthy` | As strict: it fails without the cancellation |
| The differential test splits odd replacements | Wider: even ones stay whole, and the checks are the same |
| The slow source of the model, cut from 300 viewers to 150 | Weakened. The 300 are back as an expected failure, `TestASlowSourceRefusesNobodyBelowItsCapacity` |
