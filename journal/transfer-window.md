# The transfer window

## Problem
In [the peak](peak.md), nearly all late waits were on a few gateways whose host withheld CPU time, and so also slowed the tunnel of their inbound link.
Nothing bounded or ordered the bytes in flight from the workers.

`playhead-bench originals -- --original-digest-only` reproduces that in a network namespace. One gateway has its own source address, and after 22 s `htb` limits the traffic to it, with a queue of 2 MB.
The clip has 1 Mbit/s and GOPs of 4 s, and there are two workers. Everything ran on four cores that other processes used too, so counts say more than times. "Before" is 181d8a7b.

On a link of 11.9 MB/s, a gateway with a demand of 16 delivered only 7.5. Transfers took 2.7 s, and the workers read 1.9 times the delivered bytes, because calls were hedged, timed out and repeated.

## The window
| Option | Result |
|---|---|
| Read only some response bodies at a time | Not built. The kernel receives a whole segment into its buffer anyway |
| The worker waits for a grant before it sends | Not built. It counts exact bytes, but costs a round trip and a new protocol |
| A window that follows the latency of calls | Not built. A slow source would shrink it |
| A window that follows the time outside the worker | Chosen. Each response already has the worker's stage times |

`capacity.Ingress` has no bound until most transfers take over 0.25 s. Each call then adds (0.25 s − its transfer) / its duration, so one round trip scales the window to the bytes of 0.25 s.
Eight responses may always be in transit, and eight round trips of the idle network do not count. A call without a response leaves the window after 2 s, so a hung title cannot fill it.

Hedges needed no new rule. The existing one spares an arriving response while transfers are slow, and the window keeps the others below the hedge delay: the read ratio fell from 1.71 to 1.16, against 1.12 without a limit.

**Wrong guess: that ended calls show a full link in time.** Flows that share it end late and together, so only 7 of 25 calls a second ended. The first version could also take a pause of the gateway for a queue.
Waiting for a slow call that started after the first slow ones cured that, but started the window after 2.5 s, with 38 calls open: 66 and 80 late waits instead of 14.
A response that has been arriving for 0.25 s now counts at once, and keeps its permit. That takes 0.8 s, and gave 9 and 1.

## Moves
A gateway used to shed viewers for any wait of its remuxes, while half of its peers had none. At the loss of a zone all wait for the store, so few peers qualify.
[The base latency](delay-or-queue.md) could also absorb a gateway's own queue of up to 0.9 s, which then neither deferred nor moved anybody.

Gateways now exchange their own delay: the window's queue, and the transfer, CPU or egress time. One sheds from 0.2 s above twice the median. The window's queue also defers newcomers, like a wait for the CPU.
With the mean wait of started calls and a quarter of the statements, the first case below had 72 late waits. With the predicted wait of the queue and half of them, it had 14.

## Results
| Case | Version | Late waits | Rebuffering, % | Cold seek p99, s |
|---|---|---|---|---|
| 3 gateways, 240 viewers. One link carries 47% of its load. Seeds 1 to 3 | Before | 319, 296, 144 | 4.0, 2.8, 1.2 | 13.5, 12.3, 4.9 |
| | Moves without the bound, seed 1 | 116 | 0.76 | 5.5 |
| | Moves and window, without the order, seed 1 | 66 | 0.005 | 3.4 |
| | All, with a slack of half of the lead | 93, 0, 4 | 0.03, 0, 0.001 | 4.9, 2.3, 0.8 |
| The same with 75%, and that gateway stopped for 50 ms of each 100 | Before | 104 | 0.19 | 2.5 |
| | All, likewise | 0 | 0.005 | 0.94 |
| 1 gateway, 200 viewers, stopped for 0.5 s of each second | Before | 0 | 0 | 0.77 |
| | All, with a quarter | 0 | 0 | 0.75 |
| 1 healthy gateway, 240 viewers | Before | 0, 0, 0 | 0 | 0.30, 0.28, 0.63 |
| | All, likewise | 0, 0, 0 | 0 | 0.22, 0.37, 0.31 |

Seeds 1 and 2 of the first case shared their cores with two more clusters. Without those, seed 1 had 202 before and 1 after.
Beside two more clusters, the third case had 12 late waits. With both versions at once on one core, it had 385 before and 149 after, but rebuffered 0.02% before and 0.14% after.
The healthy gateway took 6.0, 7.1 and 8.3 ms of CPU time for each MB before, and 6.7, 7.7 and 7.6 after. That noise would hide a change of 10%.

## The order
One gateway has 100 viewers and a link for about 85% of their load, and nobody can move. Before, seed 1 had 560 late waits and 6.8% of rebuffering. Seeds 1 to 3, with the window:

| A segment yields for | Late waits | Rebuffering, % | Median seek of admitted viewers, s |
|---|---|---|---|
| No time | 59, 69, 39 | 0.06, 0.03, 0.003 | 1.12, 1.28, 1.29 |
| Half of its lead | 168, 100, 205 | 0.11, 0.09, 0.22 | 0.35, 0.49, 0.42 |
| A quarter (chosen) | 88, 51, 90 | 0.02, 0.03, 0.03 | 0.57, 0.82, 0.34 |

**Wrong guess: that the order lowers the count of late waits.** It moves time from seeks to segments that are 4 s ahead, and those count as late after 3 s too. Late waits here include deferred newcomers.

## The limit that outlasted a stall
On 100 workers with the first version, a gateway that lost 54% of its CPU time carried half of the others' bytes, and the steady phase had 3 late waits. But the cut had 1,174, with 1,516 starts
deferred for the `source`, whose reads stayed at 65 ms. The stall and the surge of moved viewers had set a limit. Calls then took 0.1 s longer on the smaller store, and any wait of 75 ms confirmed a limit.

The model of `meter_test.go` reproduces that. Starts that waited over 3 s, over four seeds:

| Rule | Late starts | Overload |
|---|---|---|
| Before | 564–776 | |
| Only a repeated saturation is confirmed | 103–158 | |
| Most calls of a saturated sample must wait 250 ms, not 75 | 104–173 | |
| Both (chosen) | 103–158 | |
| The confirmation allows for the usual noise | 118–222 | Fails its test |
| A surge is no evidence of a queue | 40–621 | Fails two tests |
| Both, and the first limit has no margin | 83–99 | A wait for the gateway's CPU leaves no limit |

A deferred newcomer now also moves if a quarter of the peers would start it, whatever their latency.
With `--viewers 230 --source-bytes-per-second 50e6`, one run each, playing viewers rebuffered 0.025% before and 0.11% after on one gateway, and 1.9% and 0.45% on three.

## Open
- A gateway sheds too many: about 85% of its viewers where 55% would do. They return only as newcomers.
- The first limit after a stall still lasts up to 7 s.
- Reads from the store and from other gateways share the link, and are outside the window.
- 300 viewers on three gateways and a source of 25 MB/s rebuffered 41% before and 29% after, and got only 8 MB/s. The cause is unknown.
