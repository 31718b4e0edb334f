# Faulty workers, health and memory

## A worker's fault or the source's

Any exit status of ffmpeg was `source_damaged`, which was final at once. Three checks now apply, because each misses a case.

| Check | Misses |
|---|---|
| The log names a lack of memory, threads or files. The process is killed, since it may go on with frames missing | Loader errors, changed options |
| The worker encodes a test picture after a failure | A limit that only a large source reaches; a missing key or mount |
| The scheduler asks a second worker | A cluster of one, or a fault of all |

Excluding the failed worker at the head of the normal queue would block the work behind it, and that worker would request again
without pause. Retries have their own list instead, and fall back to any worker after 2 s. A worker that fails fast always has a free
slot and attracts claims, hence the quarantine. It is capped at a tenth of the workers, because a flaky source also makes one worker
fail where the next succeeds.

## Another x264

Superseding the version would discard a warmed archive, and mixed workers would supersede each other's versions during a rolling
upgrade. In-band headers with the usual ID 0 would overwrite those that the next stored segment needs. With `sps-id=1` a decoder holds
both: ffmpeg decodes a High profile segment between two Baseline ones. Browsers were not tested with such a mix.

## Waits

Counting only served segments reported 0 s when nobody was served. Counting every unfinished wait would pull the median down with
waits that have just begun. They count from 3 s on, as in the benchmark reports.

## Memory and the access log

The gateway's peak resident memory and CPU time on a loaded machine, alternately, three runs each. The first two rows are 8,000
uniform requests for 1,400 segments of 750 kB with a 512 MiB cache. The others are 20,000 requests for cached 4 kB segments.

| Version | MiB | CPU seconds |
|---|---|---|
| 3212737 | 1080, 1083, 1078 | 14.5, 15.1, 15.1 |
| Garbage limited to an eighth of the cache | 638, 638, 638 | 15.3, 15.0, 15.5 |
| No access log | 56 | 6.0, 6.3, 6.8 |
| Access log | 56 | 7.3, 8.5, 5.9 |

A fixed `GOMEMLIMIT` would collect without pause once sessions outgrew it, so the percentage follows the heap outside the cache.
A log line has 290 bytes, or 630 GB a day at 25,000 requests a second, so the log is off by default. The handling of cgroup limits
was tested with given numbers only, not in a real container.

## What the schedulers do not see

Viewers of originals state no demand, so status left them out. Demand without tracks would have counted them, but would make each of 50,000
viewers cost a scheduler a statement every 2 s. Instead each gateway sends every scheduler one report a second: its 50 most watched titles and a
histogram of its remux waits.

A killed worker was forgotten when the schedulers restarted. The store could keep it, at the price of a stored format for an hour's notice. The
answer to the same report lists the departed nodes, and the gateway restates them. For a scheduler's first 10 s, no new name replaces them,
because every running worker looks new to it. Only [a higher count of nodes](bugs/replaced-worker-stays-in-status.md) does.

## The disk forecast

The difference between the newest and the oldest sample of an hour was negative for up to an hour after a purge, and took a repair for growth.
The rate is now the sum of the increases that coincide with a change of the segment count. On a repairing node, it is capped at that change
times the mean segment size. Under a retention policy the forecast is therefore the time until full if nothing more were purged.
