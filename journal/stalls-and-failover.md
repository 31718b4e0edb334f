# Stalls, and the moves of viewers

## Problem
Hosts withhold CPU time. On [32 cores](runs-on-32-cores.md#originals), 5,000 viewers of originals had 3,836 late waits while that happened, and 3 otherwise.
On 100 machines, one gateway with 40 to 55% of steal made its newcomers wait for 24 s, while eleven others were 60% idle.

Unless stated, a figure is one run of `playhead-bench originals -- --original-digest-only` at 1.5 Mbit/s, with two workers and three gateways on five cores of a busy Xeon VM.
Other processes used those cores, so counts say more than times.

## What made a stall last
| Cause | Evidence | Change |
|---|---|---|
| A remux waited 200 ms for its [digest record](block-digests.md), and then read the whole chunk: 20 times its bytes, exactly when a node was slow | 100 to 750 MB were authenticated in runs of indexed titles | It waits up to 3 s, since its commit needs the store anyway. Then 0 in four runs |
| A viewer moved after 0.6 s without an answer, also if all gateways were paused. A move costs a look-up of the title and up to two rebuilds | Four pauses of 1 s of all nodes, 500 viewers: 504 timeouts, 13 late waits | From 0.3 s on it checks `/readyz` of others, one each 0.1 s in random order. It moves 0.25 s after one has answered. 0 timeouts, 2 late waits |
| The meter took the mean rate over a stall for the capacity, and that is the offered load | Newcomers waited for 30 s at 50% of the workers' CPU time | See below |
| The start of a session and its admission could each postpone a statement, by 0.9 s in all | None | They share 0.4 s |

**Wrong guess: the shared cache.** It took 55 of 16,000 requests. None succeeded, because the store had only digests, so a gateway that has last read a digest record asks no peer.

**Wrong guess: that look-ahead encodes delay remuxes.** They keep the workers 98% busy, but at niceness 19 a thread beside them woke within 0.1 to 0.2 ms, as with `SCHED_IDLE`.

## The choice of workers
- Stalled workers are left out before the rendezvous choice, and their open calls move from 0.75 s on. Only answered calls count for the mean latency.
- A call times out if one that started later has been answered. Otherwise the delay is common to all workers, and 8 calls move, and then 2 each second.
- A ping as the evidence was not built: a worker whose source hangs answers it.

600 viewers at 0.2 Mbit/s on one gateway, one run each. No wait was late before or after, because the schedulers delist a silent worker after about 1.2 s.

| Fault, for 20 s | Longest wait before and after | Remuxes of each remaining worker, after |
|---|---|---|
| A zone with 4 of 12 workers is cut off | 1.16, 0.85 s | 1,450 to 1,826 |
| 1 of 20 workers pauses | 0.38, 0.72 s | 390 to 950. With 40 titles, the totals of the run differ as much |

With three pauses of 4 s of the store, the budget lowered the longest wait from 5.6 to 4.5 s.

## The meter
- A sample is saturated only if half of its calls have waited. A lost zone delays a third.
- The capacity is the rate from the peak of the queue on. A queue can grow in a stall, but it drains at full speed.
- A higher rate without a queue ends the limit. Before, it became the capacity, and 85% of it stayed below the load.

In the model of `meter_test.go`, viewers arrive for 110 s, and the resource stalls every 8 s. Percent of the viewers, with all three changes:

| Stall | Load | Playing at the end, before and after | Waited over 5 s |
|---|---|---|---|
| 1 s at 5% of its speed | 0.5 | 91, 100 | 1, 0 |
| 2 s at 20% | 0.5 | 81, 100 | 7, 2 |
| 3 s at 35% | 0.6 | 79, 100 | 11, 5 |
| 2 s at 10%, 50 gateways and 50,000 viewers | 0.33 | 79, 99 | 14, 2 |
| 35% of the calls take 1.5 s, for 3 s | 0.33 | 61, 100 | 2, 0 |

**The same rules failed for a link.** Its flows end together, so a few samples overstate it: 3.2% of rebuffering. It keeps the earlier rules.
At twice the capacity or more, with 3 Mbit/s, one gateway and one worker:

| Limit | Rebuffering, % | Before |
|---|---|---|
| Source, 50 MB/s | 0.009 | |
| Worker, 0.3 cores | 0.015 | 0 |
| Store nodes, 0.1 cores each | 0.044 | |
| Link, 400 Mbit/s | 0.07, 0.14 | 0.018 |
| Gateway, stopped for 85 ms of each 100 | 0.006 | |
| Worker, stopped for 70 ms of each 100 | 0.63 | 1.3, beside other runs |
| All store nodes, stopped for 90 ms of each 100 | 15 | 38, beside other runs |

The last two rows also multiply each call's latency, and are not solved. With 550 viewers, the four pauses left two workers no time to catch up: 1,034 and 1,189 late waits, against 763 before.

## Leaving a slow gateway
| Option | Result |
|---|---|
| Answer `isolated` | Not built. nginx would move every session for 2 s, and a client with one URL would get an error |
| Fail `/readyz` | Not built. Under a common overload, a balancer would remove all gateways |
| An advisory member of the demand's result, only while half of the peers report spare capacity | Chosen. A common overload moves nobody |

With one gateway stopped for 92 ms of each 100, 400 viewers had 12 late waits instead of 40, and a seek p99 of 2.2 instead of 6.3 s. In one further run that gateway
ended without a log line, as [once before](admission-test.md#a-gateway-without-cpu-time) under SIGSTOP. The cause is unknown.

On machines whose inbound link was full, hedges and timeouts added bytes to it. They now spare a response that is arriving while all transfers are slow. Only a unit test covers that.

## The peak on 32 cores
`playhead-bench peak --title-duration 10m`, with 5,000 viewers who arrive in 35 s, and 20 s of steady state, on an AMD EPYC VM. The runs alternated. They precede the moves of the last section.

| Commit | Steal, s | Late waits for indexed originals | Their seek p99, s |
|---|---|---|---|
| e9339a52 | 2, 258, 300 | 0, 6,595, 13,142 | 0.37, 26, 39 |
| With the first two sections | 7, 42, 223 | 0, 0, 20,300 | 0.35, 0.63, 25 |

In the last run the generator itself lagged by 4.5 s, and playing viewers rebuffered 78% in the steady state. So these runs do not show a gain under heavy steal.

## Open
- [The transfer window](transfer-window.md) has since bounded the bytes in flight to a gateway, and replaced the rule for moves.
- nginx keeps a session on the gateway of its hash.
- `TestASurgeSuspendsNoStartedSession` needs the gateway's capacity before any queue shows it. A fixed limit on starts would also refuse the bursts that fit.
