# The peak

## One machine
`playhead-bench peak` at e9339a52 on an idle machine with 32 cores: 5,000 viewers, 5 of them on encodes, 18 single-core workers, shorter phases. One run.

The arrivals had a seek p99 of 0.77 s and no late wait. Then all workers were 96% busy, at a must load of 0.35. Playing viewers of originals rebuffered 20% for 20 s,
and for the rest of the run newcomers waited for up to 124 s, while encodes had a p99 of 5 to 12 s. The audit found no violation.

## The question for many machines
That machine has 278 viewers for each worker, and the peak has 62. It cannot hold both a tenth of the viewers and the 80 workers that belong to them.
So: does the failure remain at the peak's own ratio, and what do a real network, machines of unequal speed and failover between many gateways add?
First 12 workers, to measure the network and the encode costs. Then 100, and 800 once that is clean.

After the first two runs on 100 workers: do the subsets of workers, the relays, and viewers who leave a slow gateway hold on real machines? And at what load do encodes become late?

For the full size: do the store, the schedulers and the connections of 120 gateways carry eight times that load, and does size lengthen the tail of encodes?

## The benchmark
One program runs on every machine with the same layout and flags. It starts that machine's nodes, plays its share of the viewers, injects its own faults on the wall clock,
and sends its samples to the first machine. The local run is the same program in four network namespaces.

| Choice | Alternatives, and why not |
|---|---|
| A zone is cut by blackhole routes on its own machines | A partition from outside needs another mechanism locally, and cannot be timed to the second on many machines |
| A generator runs on its gateway's machine | Machines of their own would send each byte through a tunnel twice. The price: a slow gateway machine also slows its viewers, and a viewer who moves still uses that machine's link |
| The generator models a balancer with passive health checks | Without one, each new session of a lost zone waits for a timeout, which no deployment would allow |
| The index of one title is copied to the others | Reading every title that the trace plays would take longer than the run. The copy wrote 1.2 million records in 62 s |

## Every run
Titles have 15 minutes. Runs on 100 workers have 6,250 viewers, 31 of them on encodes, and shorter phases. Costs were calibrated on 12 of the workers.
[Performance](../docs/performance.md) has the runs of encodes alone.

| Run | Commit | Workers; gateways | Late, of all waits | What it showed |
|---|---|---|---|---|
| 1 | 5572180d | 12; 3, with 1,500 viewers | 325 | The tools work. With a third of 12 workers cut off, newcomers wait |
| 2 | c50c9be6 | 100; 6 of 4 cores | 28,614 of 739,000 | Each gateway machine received 260 MB/s, which is its tunnel's limit. Hedges added bytes to the full links, and the collapse moved from gateway to gateway |
| 3 | ddf41011 | 100; 12 of 4 cores | 1,338 of 775,000 | One gateway lost 46% of its CPU time to its host. Its newcomers waited 24 s beside eleven that were 60% idle |
| 4 | eea1e9aa | 100; 15 of 3 cores | 185 of 774,000 | With [viewers who leave a slow gateway](stalls-and-failover.md), no original was late until just before the cut. Encodes had a p99 of up to 3.0 s at a load of 0.22 |
| 5 | fd2230f2 | 800; 108 of 4 cores | 87,256 of 8,396,000 | Below |

Encodes alone on 100 workers had no late wait at a peak load of 0.89, and 1,165 at 1.24. No load between those was run.

Runs 3 and 4 differ in their machines too, so they do not isolate that change. Run 4 was not clean. I went on because its remaining faults were understood, and the store's could show only at full size.
No more than 500 machines were available, so run 5 has six pinned workers on each machine, which share a tunnel and an S3 server.

## Where the time goes
Run 5. Half, 90% and last are the cold p99 of the 108 generators' machines, in seconds.

| Phase | Half | 90% | Last | Why the last were last |
|---|---|---|---|---|
| Arrivals | 1.43 | 4.19 | 37 | Waiting for others: at 61 s the store's leader stalled and was replaced, and all gateways deferred newcomers for 15 s |
| Steady | 0.39 | 0.70 | 30 | Slower machines: three lost 54 to 62% of their time, and had 5,108 of 5,178 late waits |
| Storm | 0.82 | 0.90 | 12 | The same three had every late wait |
| Paused workers | 0.49 | 0.73 | 39 | One machine that lost 71% had 2,533 of 2,547 |
| Killed scheduler | 0.42 | 0.70 | 15 | Not examined |
| Cut | 3.17 | 6.26 | 36 | A fault: 11,543 deferred starts, and two slow machines with 5,286 of 16,306 |
| Returned | 18.2 | 23.7 | 46 | Waiting for others: 68,884 deferred starts while commits took 0.23 s |

One cold segment of an original, in the steady phase. The limit takes 1.03 MB, a round trip of 2 ms and a tunnel of 270 MB/s.

| Stage | Limit, ms | Mean | Bucket of the p99 | Mean after the return | It waits for |
|---|---|---|---|---|---|
| Dispatch | 1 | 11 | 100 | 48 | A worker that answers |
| Open | 0, if cached | 12 | 150 | 84 | The store: index records |
| Read | 43: S3's 30 ms and 80 MB/s | 51 | 100 | 64 | S3 |
| Remux | 1.5 | 3 | 15 | 3 | |
| Commit | 5: two round trips and a sync | 42 | 150 | 235 | The store's log |
| Transfer | 5 | 41 | 500 | 91 | The gateway's tunnel |
| Whole wait | 56 | median 126 | p99 1,415 | median 387 | |

The median is 2.3 times the limit. A cold encode had a median of 0.94 s and a p99 of 1.76 s. The costliest quarter of a segment with its pre-roll takes 1.74 s at the reference cost.

| Machines, steady phase | User | Kernel, mostly tunnels | Disk | Withheld by the host | Idle | MB/s in, out |
|---|---|---|---|---|---|---|
| Workers, with S3 | 31% | 12% | 0 | 7% | 49% | 1, 93 |
| Gateways, with generators | 12% | 27% | 0 | 13% | 48% | 118, 6 |
| Store | 19% | 27% | 3% | 11% | 40% | 41, 29 |
| Schedulers | 9% | 19% | 0 | 11% | 61% | 2, 3 |

Gateways took 4.4 ms of CPU time for each MB, and the roofline of a worker and a gateway together is 2.5. The source sent 1.15 times the remuxed bytes, encodes included.

So the machines mostly waited, and what has to change is how they coordinate:
1. Admission takes a delay of the store for a lack of capacity. Its 105,000 deferred starts, with half of all cores idle, go with most late waits.
2. Commits slow down while the store recovers, audits, repairs and moves titles, although its machines are a third idle.
3. A slow gateway sheds too few viewers. This set-up cannot tell how much of that is the generator on the same machine.

## Wrong guesses
- I took the collapse on one machine for look-ahead encodes that delay remuxes. They run at nice 19 and add 0.1 ms. Repeats followed the host's steal, and [a remux that gave up on its digest record](stalls-and-failover.md).
- I took the slow encodes of run 4 for a core shared with remuxes. They were whole segments: requests overtook the seek's demand, and an idle cluster started them unsplit.
- I expected size to lengthen the tail of encodes through the scheduler. It does lengthen it, from 1.45 to 2.13 s, but encoding took 0.55 s at both sizes. Publishes rose from 0.03 to 0.21 s and opens from 0.03 to 0.11 s, on store links that carried 142 MB/s.

## Not measured
Whether each segment of the storm was encoded once: the storm phase had 2 hedges, and no count by title. The time until scheduling resumes after a scheduler's death. Mutual TLS and tokens at this size.
Titles longer than 15 minutes, whose records are larger. More than 50,000 viewers.

## After the first fixes
The question for 100 workers: do the restart of unsplit seeks and the new rule for delays remove the late encodes and the deferred starts of run 4?

Run 6 repeats the trace and the settings of run 4 at f7dc2a06, on other machines. It lacks the [throttle of cold moves](store-after-zone-return.md).

| | Run 4 | Run 6 |
|---|---|---|
| Cold p99 of encodes: arrivals, steady, storm, paused | 2.56, 2.45, 1.83, 2.99 s | 1.70, 1.39, 1.38, 1.34 s |
| Late waits until 5 s before the cut | 3 | 0 |
| Late waits later | 182 | 2,522 |
| Deferred starts | 216 | 204 |
| Rebuffering of originals in the cut | 0.001% | 0.51% |

The encodes' fix holds. The run says nothing about the rule for delays, because commits stayed under 0.04 s.

The cut was worse. Two gateway machines that lost 30 to 47% of their time had 2,225 of the late waits, nearly all in the transfer from the workers and its dispatch. That is the fault of run 2:
nothing bounds or orders the bytes in flight to a gateway. Run 4 also had a gateway that lost 30%, with 23 late waits, so the new rule for delays may admit too many there. One run cannot tell.

## After the window on remuxes
The question for 100 workers: with [the bytes in flight to a gateway bounded](transfer-window.md), and viewers who leave it by its own delay, is the cut clean on machines of unequal speed?
A viewer whose generator shares the slow gateway's machine cannot leave that machine's link, so the generators now get machines of their own.

After run 7, the question for 100 workers: does the cut still defer newcomers, now that a single stall sets no lasting limit?
And for the full size: do the window, the moves between gateways and the store's cheaper maintenance remove the late waits of run 5?

Runs 7 and 8 have the trace and the settings of run 4, with 15 gateways of 4 cores and 15 generators of 3. Run 9 has those of run 5. All reuse the costs of the first calibration.
Runs 7 and 8 logged requests over 2 s, and run 9 those over 3 s. Run 8 has the AES-GCM with VAES that was reverted later.

| Run | Commit | Late, of all waits | In the cut | Deferred starts in the cut | Gateways that lost over 40% |
|---|---|---|---|---|---|
| 7 | 61c8709d | 1,512 of 767,000 | 1,174 | 1,720 | 1 to 2 |
| 8 | 052c2b33 | 53 of 773,000 | 46 | 26 | None in the steady phase, the storm and the cut |
| 9 | b7ecbe28 | 156,116 of 8,282,000 | 42,122 | 51,434 | 9 to 17 |

**Run 7:** shedding works. A gateway that lost 54% carried half of the others' bytes, and the steady phase had 3 late waits. In the cut, a limit on the source outlasted the stall that had set it.
In the storm, 142 of 159 late waits were on two slow generator machines. Two segments at the end of must windows ran unsplit, for 2.5 s.

**Run 8** is the best so far, and still not clean. It had faster gateways than run 7, so the two do not isolate the fix. I went to full size because the time allowed only one more run.

**Run 9** answers its question with no. Half, 90% and last are the cold p99 of the 108 generators' machines, in seconds.

| Phase | Half | 90% | Last | Machines without a late wait | Why the last were last |
|---|---|---|---|---|---|
| Arrivals | 0.74 | 1.39 | 62 | 93 | Slower machines. Unlike in run 5, the store did not stall |
| Steady | 0.69 | 2.10 | 95 | 96 | Slower machines: ten had 10,794 of 11,728 late waits |
| Storm | 1.01 | 1.65 | 82 | 98 | Eleven had 2,480 of 2,642 |
| Paused workers | 0.86 | 1.78 | 68 | 93 | Fifteen had 7,494 of 7,530 |
| Killed scheduler | 0.67 | 0.91 | 72 | 102 | Thirteen had 1,952 of 1,953 |
| Cut | 13.1 | 18.7 | 43 | 0 | A fault: 30,891 starts were deferred for the inbound link, 11,319 for the source and 8,394 for the store |
| Returned | 7.3 | 11.6 | 40 | 0 | Waiting for others: 21,986 for the link, and 12,181 for the store |
| Normal | 8.9 | 9.3 | 9.8, at the end of the trace | 0 | Waiting for the store, see below |

| Mean of a stage, ms | Limit | Steady | Cut | Returned | Normal |
|---|---|---|---|---|---|
| Dispatch, with the window's queue | 1 | 21 | 92 | 94 | 99 |
| Open | 0 | 19 | 92 | 144 | 170 |
| Read | 43 | 56 | 69 | 99 | 461 |
| Remux | 1.5 | 4 | 4 | 4 | 4 |
| Commit | 5 | 69 | 217 | 372 | 773 |
| Transfer | 5 | 43 | 91 | 82 | 77 |

The median cold wait of the steady phase, 165 ms, is 2.9 times the limit of 56 ms.

| Machines, steady phase | User | Kernel, mostly tunnels | Disk | Withheld by the host | Idle | MB/s in, out |
|---|---|---|---|---|---|---|
| Workers, with S3 | 36% | 13% | 0 | 15% | 37% | 2, 91 |
| Gateways, with generators | 13% | 26% | 0 | 18% | 43% | 118, 9 |
| Store | 22% | 26% | 3% | 12% | 37% | 41, 31 |
| Schedulers | 9% | 20% | 0 | 3% | 67% | 2, 3 |

Three things stand in the way:
1. **The set-up cannot judge slow gateways at full size.** A viewer who leaves one still receives its bytes through that machine's tunnel. Generators of their own need over 256 machines, beyond which
   the test network delays first packets, and a quarter more cores than the budget had.
2. **The cut fills the remaining links.** Each then needs about 177 MB/s inbound and sends 59 to moved viewers, through a tunnel of 270 MB/s that shares its cores with the host's other guests.
   Run 5 deferred 11,543 starts there, and its viewers of originals rebuffered 0.26%, against 0.76% now. The window may defer too many, or the machines were just slower. One run of each cannot tell.
3. **Leaving slow store nodes out feeds on itself.** 60 s after the return, node 1 was still copying the log and node 9 lost half of its time. Then the leader and one more node were slow too, and the leader changed.
   Each node that is left out lowers k, so the others' links went from 41 to up to 167 MB/s. Reads of digest records then failed, it seems, and workers read whole chunks: 2.6 bytes for each remuxed one.
   The disks had also just reached 80%. The trace ended 8 s later, so whether it recovers is unknown. A fix would leave a node out only if the others' links can carry its share.

**Wrong guess:** that a nearly clean eighth predicts the whole. The count of slow machines grows with the fleet, and the store's links carry four times as much for each node.
