# An independent test of subsets, moves and nginx's holds

A model that wrote none of these mechanisms tested them on five cores of a busy virtual machine. Each figure of a cluster is one run.

## The gateway that ended without a log line
**It was not reproduced.** Three runs of `playhead-bench originals -- --original-digest-only` stopped gateways with SIGSTOP in pulses, and all gateways lasted.

| Viewers | Gateways in pulses | Pulses |
|---|---|---|
| 100 | 2 of 3 | 990 of 92 ms |
| 400 | 3 of 3 | 42,291 of 2 ms, and 1,443 of 92 ms for one of them |
| 500 | 1 of 1 | 1,175 of 85 ms |

Three paths did end a gateway without a line. Which of them, if any, caused [the earlier cases](stalls-and-failover.md#leaving-a-slow-gateway) is unknown.

| Path | Now |
|---|---|
| SIGTERM. The benchmark sends it to each gateway, to start it again on its cores. `up.log` then says `gateway-0 ended (exit status 0)` above an unrelated line, and `cluster.json` keeps the old PID. The first script of this test took that PID, and lost its gateway | The node logs `node stopped` with the cause |
| Any fatal signal to such a restarted node, including the benchmark's final SIGKILL. Its exit status was discarded | The status is appended to its log |
| A role that failed with `context.Canceled` exited with status 0. No such failure was observed | It is an error unless the node was asked to stop |

In the third run, admission did not protect the playing viewers: 12.7% of rebuffering. That run preceded the meter's rules for a stable wait, and other processes used its cores.

## Subsets
Four workers, two gateways and one scheduler, with `--worker-subset-size 1` and real remuxes.

| Fault | Result |
|---|---|
| All workers of a subset are paused | The first segment took 1.15 s |
| They resume; the other gateway pauses and resumes | The subsets follow, and no request fails |
| The scheduler is paused, and a subset is killed | **Broke:** 503 after 8 s beside two live workers, with `/readyz` passing. Now 200 after 0.79 s: the subset grows while most of its connections fail |
| Size 0 | **Broke:** it silently meant 128. It is now refused, like -1 and 70,000 |

While no scheduler answers, a paused subset counts as failed only after its connections' keepalive timeout. That was not run.

## `prefers_other_gateway`
Tested with `client.Client` against HTTP test servers. A call visits a bounded number of gateways, so nobody circulates. But the client discarded a valid result:

- If the next gateway was isolated, draining or full, it returned that error or wait, although the first had accepted the session. An idle isolated gateway reports spare capacity, so it attracts such moves.
- If two gateways preferred each other and only the second admitted the session, it returned the admission, and sent the next request to the first.

It now keeps the best result and its gateway. The `load` generator has its own failover, which still takes the last result.

## nginx
500 requests were held for 9 to 11 s behind `deploy/nginx.conf`, with one nginx process. With Debian's `worker_connections 768`, 117 failed at once. With 4,096, all were served.

## The restart of premature claims
The [rule](split-planner.md) had been narrowed until two bounded tests passed. It holds on unused seeds, against the same code without it. The table has seeds 881001 to 881004,
with `--hardware resident --demand-delay 20ms`, 100 workers and 200 s.

| Trace and peak load | Cold p99 without the rule, s | With it, s | Late waits, equal for both |
|---|---|---|---|
| `scatter`, 0.22 | 2.29 to 2.45 | 1.23 to 1.43 | 1 |
| `browse`, 0.5 | 1.26 to 1.30 | 1.26 to 1.29 | 0 |
| `browse`, 0.7 | 1.32 to 1.38 | 1.33 to 1.43; one seed is 0.11 s worse | 0 |
| `scatter`, 0.85 | 1.82 to 1.88 | The same | 4, and 3 unscored |

`TestNoSegmentIsLateBelowCapacity` passes seeds 771000 to 771029 with and without it.
