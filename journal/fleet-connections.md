# Connections and heartbeats at 800 workers

## Problem

With W workers, G gateways, C schedulers and S store nodes, several counts grew with a product of two fleets. On the test network a round trip
costs a single-core machine [0.85 ms](worker-overhead.md), and the first packet after 30 s of silence can take seconds. The table is counted
from the code, for W = 800, G = 50, C = 3 and S = 9. An exchange is a message and its answer.

| Pair | Connections | Idle exchanges a second, before | Now |
|---|---|---|---|
| Gateway, worker | GW = 40,000; now about 128 G = 6,400. Each has 0 to 32 more for remuxes | 0.1 GW + 7.5 G = 4,400 | 630 |
| Worker, worker: slices and parts | 56 W = 45,000, through relays | 0.15 each = 6,700 | 2,200 |
| Gateway, gateway | G(G-1) = 2,450 | 5 each = 12,250 | At most 40 G = 2,000 |
| Worker, store | WS = 7,200 | 1 each = 7,200 | The same: see below |
| Worker, scheduler | WC = 2,400 | 2 each = 4,800 | The same |
| Gateway, scheduler | GC = 150 | 10 heartbeats and 1 report each = 1,650 | The same |
| Gateway or scheduler, store | (G+C)(S+1) = 530 | 10 each = 5,300 | The same |
| Store, store | 2S(S-1) = 144 | 10 heartbeats and 25 loads for each of S(S-1), and Raft | The same: see below |

- **Worker lists** are sent whole once (about 16 KB), and then as changes within heartbeats. A mass reconnect sends 13 MB from each scheduler.
- **Watches** send a commit only to the streams that subscribe to its title, in batches. So 25,000 commits a second for scattered viewers cause 25,000 to
  50,000 events, with the schedulers'. Only a title that is watched on every gateway costs G events for each commit, and those are encoded once.
- **Status** requests reach the schedulers only on demand, or while a gateway cannot read the source. That of the store is read from heartbeats.

## A subset of workers for each gateway

| Option | Load of the busiest worker | Verdict |
|---|---|---|
| The 128 workers with the highest rendezvous weights for the gateway | A worker is in a binomial number of subsets: 8, with a deviation of 2.6 (computed) | Rejected |
| Disjoint cells of workers | Even only if the cells divide the gateways: 50 over 6 cells gives 8 or 9, and a zone loss 5 or 6 | Rejected |
| The gateway's zone | Even only if zones are equal, and needs labels. Still 267 workers for each gateway | Rejected |
| **Overlapping ranges of the workers in hash order, by the gateway's rank** | Within 1% (`TestSubsetsAreBoundedAndBalanceTheWorkers`) | Chosen |

Each range spans a whole number of distances between gateways, so no worker needs a weight. Within a subset, a minute of a title still goes to one
worker. A minute that is watched on every gateway is read by about 2W/128 = 12 workers instead of one, and its chunks still have one owner each.
The balance assumes equal gateways. After a zone loss it is uneven until the schedulers drop the silent gateways, which takes 3 s, and a report follows.
The size of 128 instead of 64 averages each worker over 8 gateways for that time, and leaves clusters of up to 128 workers as they were.

## A lost zone kept its workers listed

Gateways and workers use the union of all schedulers' lists, and recomputed it only when a list changed. A scheduler that falls silent with its
zone still lists that zone. The others drop those workers after 1.2 s, which was the last change. So a worker kept them as owners and relays until its
stream had timed out (15 s) *and* some other worker had changed. So did a gateway whose timeout for schedulers was extended to 3 s by load.
The union now leaves out a silent scheduler at the next message of another. That removes all workers of a zone at once, and cancels their calls.

Not built: a failure detector in the gateway, with pings of 0.4 s. It would gain about 0.5 s. But a single-core worker with 64 runnable remuxes
can answer that late, and moving its calls costs the CPU time that is lacking.

## Heartbeats in turn

A gateway pings eight peers in each interval, and a worker three store nodes. A peer with a pending call is checked at the old rate, and one overdue answer
restores that rate for all. So a cut of many links shows as soon as before. Only a fault of one idle link shows later, and the first call on it finds it.
The links between workers and schedulers keep their rate, because it sets the 0.65 s after which an idle worker gets no claims.

### Reverted for the store
The turns of a worker's heartbeats, and idle store nodes that send no loads, were last in 82b73549. The measurements below include them.
With them, `TestStallOfAllLinksDoesNotLowerK` failed at times: after a stall of all links, publishes left out a healthy node.

| Version, on loaded cores | Runs that lowered k |
|---|---|
| 15d1f199 | 0 of 24 |
| Both savings | 1 of 24, and one run of the whole suite in three |
| Only the turns | 9 of 40 |
| Neither, by setting the turn to 15 nodes | 0 of 40 |
| Neither, by the revert | 1 of 40 |

I first suspected the stale loads, but restoring them alone made it worse. The revert left a rare failure that these counts cannot tell from that with both savings. [store-test-margins.md](store-test-margins.md#a-stall-of-all-links) has the likely cause.
`TestSaturatedProcessors` also failed in two of those three runs of the suite, with 63.3 and 63.7 MB/s for a limit of 63.75. Alone it had 64.0 to 64.6 with both savings, and 64.3 to 65.0 without.

## Measurements

`playhead up` with the fake encoder, idle, on 4 cores of a shared virtual machine. Each cell is one run of 12 s, with CPU time from `schedstat` and
TCP segments of both directions from `ss`. CPU times vary by about 20% between runs, and fall when the cores are full, since wake-ups then cost less.

| Cluster (W, S, G, C) | Figure | 15d1f199 | Subsets and turns | And shared wake-ups |
|---|---|---|---|---|
| 6, 15, 20, 3 | Packets a second: gateway, gateway | 5,248 | 1,902 | |
| | Worker, store | 266 | 55 | |
| | Store, store | 13,533 | 8,849 | |
| | Cores: store node; gateway; all | 0.115; 0.084; 3.75 | 0.093; 0.070; 3.16 | |
| 40, 9, 2, 3 | Cores of a worker | | 0.0151 | 0.0084 |
| 150, 3, 9, 3 | Packets a second: worker, worker | 2,134 | | 1,066 |
| | Gateway, worker | 536 | | 285 |
| | Cores: worker; all | 0.0116; 3.04 | | 0.0100; 2.76 |
| | Gateways for each worker | 9 | | 8 for every worker |
| | From a pause of a third of each role until three gateways have closed those workers | 1.27 s | | 1.31 to 1.36 s |
| | From a kill of all schedulers, which `up` restarts, until status has all workers | 3.3 s | | 4.5 s |

- **Wrong guess: the messages cost the idle CPU time.** A worker's profile is system calls and the Go scheduler. Each wake-up costs about 0.3 ms on this machine, and its
  timers had different phases. They now share one (`wait.SleepUntilTick`).
- **Mass reconnect.** 800 clients that register at once with a scheduler on 2 cores all had an answer after 0.64 to 0.82 s, and the whole list after 0.92 to 1.0 s, for 1.1 to 1.3 s
  of its CPU time (three runs). Their heartbeats then took 0.18 to 0.20 cores. The lists grow with the square of W, and were left so.
- **Chaos.** `paused-worker --workers 3 --load 0.5` and `destroy-minority --stores 5 --workers 2 --load 0.5` had no late wait, before and after (one run each). With their default
  workers and load, both had late waits after the change, and so had `partial-faults`, the last two on 9 store nodes. The 4 cores were full in those, with run queues of 0.5 to 0.99.
- **300 workers did not fit.** With 200 workers, 9 store nodes and 12 to 20 gateways the 4 cores were full before and after. Store nodes then get the same share as each worker,
  miss their heartbeats and lose their leader, and the start took 89 s before, and over 40 s in all tries after. That says little about nodes with their own cores.
- **What stands in the way:** 10 exchanges a second from each gateway to each store node and scheduler, which detect a lagging watch within 0.3 s and a silent scheduler within 0.6 s.
  They are the largest flow of a gateway: 580 of its 790 packets a second with 15 store nodes.
