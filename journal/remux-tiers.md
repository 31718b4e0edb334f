# Tiers for remuxes

## Problem
Every request for an original was remuxed at once and counted as load. [One download, or the look-ahead of stock players](bugs/far-ahead-remuxes-block-newcomers.md), filled the source and made all newcomers wait.
The capacity of the source, the workers, the store and the links is unknown, and gateways share it without a coordinator.

Unless stated, a figure is one run on five cores of a busy VM, with three store nodes, two workers with `--original-digest-only`, one gateway, and an S3 model with 30 ms of latency.

## Which requests are far ahead
A statement or CMCD gives the lead. Without those, `viewer.copiedTrack` assumes playback at rate 1 since the last seek. It needs no order of arrival, because the threads of a download tool have none.

| Option | Result |
|---|---|
| Assume rate 2, as encodes do | Not built. Without spare capacity all players would be urgent at twice their rate, so newcomers would wait from 50% load |
| Hold a far-ahead request until the buffer has drained | Not built. hls.js and Shaka time out after 10 s |
| Make each request urgent after 5 s | The first version. A player with 2 s segments then gets 0.4 of its rate, so admission would see an overload only minutes later, when all buffers are empty |
| A client may fall 5 s behind its playback rate, and is then urgent at that rate | Chosen |

Requests within the playback rate count as load even if they are early, because an admission lasts. Only the excess is spare, also in the workers' reported CPU time.

## What is spare
| Option | Result |
|---|---|
| A fixed number of far-ahead calls | Not built. Two fill a source of 20 MB/s, and 64 do not fill a fast one |
| Priorities in the workers | Not built. The queue is often in the source or a link. A worker only delays a spare remux by 0.3 s during urgent encodes |
| A gate inside the shared fetch | Not built. A seek could join a fetch that waits. Requests pass the gate first, and those for one object share their turn |
| A window that follows the delay, as in LEDBAT | Chosen |

`delivery.spareWindow` changes by at most +25% or −50% in the time of one fetch. The delay is a median over its lowest value of the last 10 to 20 s. Every 10 s of wall clock all gateways drain their queues at once, so that none takes another's queue for its base.
In the model of `tiers_test.go`, 256 connections download beside urgent fetches:

| Gateways, latency, time for each segment | Urgent share | The download's share | Added delay, p99 |
|---|---|---|---|
| 1, 30 ms, 50 ms | 0.25 | 0.72 | 0.25 s |
| The same | 0.8 | 0.20 | 0.59 s |
| 1, 200 ms, 5 ms | 0.01 | 0.83 | 0.13 s |
| 1, 1 s, 25 ms | 0.5 | 0.43 | 0.73 s |
| 4, 50 ms, 10 ms | 0.5 | 0.50 | 0.29 s |

**Wrong guess: that the least window or the update rule caused the delay of the second row.** It stayed at 0.8 to 0.9 s. The initial window did: 4 instead of 8 gave 0.6 s.

Medians lag, so the window overshot when a download began: the slowest start took 1.9 s. A fetch that was delayed itself no longer raises it, and the next run had 0.7 s.

## The outbound link
The window of fetches does not see that link. A download on 64 connections over `htb` at 20 MB/s, beside 20 viewers and a newcomer each second:

| Version | Starts over 3 s, of 40 | Downloaded segments in 28 s |
|---|---|---|
| Only the window of fetches | 25, and playing viewers stalled | 448 |
| A second window for responses, after 0.3 s of a busy link | 6 | 319 |
| The same from the first busy sample, and spare responses are no load | 0; the slowest took 0.6 s | 319 |
| The same with admission by the growing queue | 11 | 361 |
| And no wait counts while spare responses have a third of the link's queue (chosen) | 0, 0; one viewer stalled for 0.9 s | 332, 332 |

## Results
| Case | Before | After |
|---|---|---|
| A download on 16 connections, source of 20 MB/s: late starts of 40 | 36 to 40 | 0 |
| On 64 connections | Playing viewers rebuffered 43% | 0 late, no rebuffering, 490 segments in 40 s |
| The same without a session, in random order | Not run | 0 late |
| 90 stock players with CMCD at 45% load: late waits | 301 to 326 | 0, 0; seek p99 0.3 s; the source is 99% busy |
| The same without CMCD | Not run | 0 |
| 150 without CMCD, about 75% load | Not run | 88 at first. Then 0, with admission by the growing queue, and promotions at exactly the playback rate |
| 400 stock players, twice the capacity | Not run | Rebuffering 0.9% at first, and then none |
| Idle cluster, 900 segments on 16 and 64 connections | 4.3 and 3.4 s | 3.9 and 2.4 s; 3.6 and 2.2 s |

## Prefetch beyond the must window
During continuous play, the 4 s after the must window are remuxed with spare capacity. A fixed time suits long GOPs better than one segment, and a seek prefetches nothing extra.
300 viewers seek as in `scatter` for 55 s, and all store nodes pause three times for 4 s:

| | Late waits, seeds 1 and 2 | Rebuffering, % | Remuxes |
|---|---|---|---|
| Must window only | 779, 752 | 0.38, 0.30 | 16,890, 16,682 |
| With the prefetch | 291 (seed 1) | 0.27 | 17,742 |
| And [the budget for timeouts](stalls-and-failover.md#the-choice-of-workers) | 239, 245 | 0.05, 0.09 | 17,846, 17,590 |

Without pauses it cost 3.9% more remuxes and 4.9% more source bytes, and the median wait fell from 49 to 2 ms. It is kept.

## Open
- A prefetched segment waits in the gateway's memory for about 3 s, and an abandoned one for 30 s. By calculation, a cache of 8 GB covers about 1,500 viewers at 1.5 Mbit/s. The others get no prefetch.
- A segment whose digest is already stored is not prefetched.
- A player at a higher rate that reports nothing gets only rate 1 while no capacity is spare.
- After the source becomes over 0.1 s slower, the window stays at 1 for 10 to 20 s.
- The drain needs clocks that agree to about 0.1 s. A download that opens a new session for each request is a stream of newcomers.
