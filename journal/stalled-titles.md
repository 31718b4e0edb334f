# A bounded share for all stalled titles together

**Problem.** `fairshare.Semaphore` bounds one title, and admits every title that holds nothing. So enough stalled titles took any pool:
see the three bugs that end this page. A title cannot be told from a healthy one before it has held a permit, and at first a hung read looks like a slow one.

**Design.** `fairshare.Limiter` wraps a pool. A holder that has waited 1 s for its backend marks its key, and moves to a bounded overflow.
Further requests of a marked key start in a separate pool, until one is answered. Nothing is cancelled or read twice.
The 1 s rises to three times the mean latency of answers, so a backend that is slow for everybody keeps its former bound.

| Pool | Key | Capacity | Retries | Overflow |
|---|---|---|---|---|
| A gateway's calls to one worker | Title | 32 | 16 | 512 |
| A worker's remuxes | Title | 64 for each core | Half | 8 times |
| A worker's remux memory | Title | 256 MiB | A quarter | The same again |
| Loads of source blocks | File | The cache's size | A quarter | Half |
| A gateway's cold reads | Title | 256 | 64 | 2,048 |
| A store node's cold reads | Pack | 128 | 32 | 512 |

The meter of admission leaves out the calls of a title that has had no answer for 3 s. Throttling shows in answers that follow refusals, which [set its limit](delay-or-queue.md#the-second-rule). The table below precedes that.

**Not built.** Cancelling stalled holders would keep memory constant, but repeats the reads of a slow source, which [halved its throughput](bugs/many-stalled-titles-delay-others.md) before.
A retry pool within the capacity would lower the throughput of such a source too.

**Slow and throttled sources.** 120 viewers of originals arrive in 36 s and play until 60 s, on two workers and one gateway, with up to four clusters on four cores.
Here S3 answers 20 reads per second, and refuses the others with 503. Each number is one run.

| Version | Viewers started | Segments | Waits over 3 s |
|---|---|---|---|
| Before | 69, 72, 69, 74 | 907, 942, 942, 948 | 142, 138, 150, 141 |
| The meter leaves out every title without an answer for 3 s | 112 | 838 | 151 |
| It counts them again while some recover | 87, 91 | 910, 894 | 130, 151 |
| That meter without the limiter | 73, 76 | 930, 926 | 131, 123 |
| The limiter with the former meter | 80, 82 | 925, 915 | 145, 160 |
| Chosen: both, and the latency of a marked key includes its failed attempts | 82, 77, 84 | 918, 926, 927 | 154, 153, 165 |

The wrong guess was that a throttled source answers each title within 3 s. A unit test with immediate refusals agreed, but a worker retries a refused read for seconds.
The remaining difference was not traced. Probably the queue for the former permits showed as latency in the meter.

Two other sources ran once each, with the second version of that table. One that queues its 20 reads started 41 viewers and gave 186 segments, against 39 and 179 before.
One with 2.5 s for each read started 46 and gave 393, against 42 and 375.

**Limits.** Detection takes one permit for 1 s from each request of a title that has just stalled. Once the overflow is full, a holder keeps its permit until its timeout.
Encode slots, a gateway's 4,096 prefetches, the comparisons of changed files and the memory for slices of sealed chunks do not use the limiter.

**Bugs.** [Newcomers](bugs/failed-disk-blocks-other-originals.md), [playing viewers](bugs/stalled-titles-stop-playing-originals.md), [packs](bugs/stalled-pack-delays-other-packs.md).
