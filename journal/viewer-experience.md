# Stage times, viewers' experience and a truthful status

## Problem
A late segment could not be traced to a stage or a worker, nothing showed what viewers saw, and the status was wrong in six cases that were tried in a browser.
All timings here are from a shared machine with a load average of 40 to 130 on 32 cores.

## Stage times
| Question | Chosen | Rejected, and why |
|---|---|---|
| Who logs | The gateway, which alone knows the session | A line on each node: joining them needs every log of 800 workers |
| A remux's stages | In its response, about 30 bytes. So gateways alone cover originals | Tracing with a collector: a dependency, and sampling misses the tail |
| An encode's stages | In the worker's outcome. The scheduler keeps the last 10,000 to 20,000, and a gateway asks only for a line that it writes | In the ready event, which would store them in the index |
| A shared fetch | It has its own trace, observed once. A request's line includes it, so `remux_read` can exceed `fetch` after a prefetch | Charging each waiter: a storm would count one read 1,000 times |
| Reads of a remux | All their time, with decryption | The encodes' 2 ms threshold: a whole remux takes about 2 ms |

A request pays about 1 µs (`BenchmarkRequestTrace`). A line describes one request, so a play whose probe takes 2 s and whose segment takes 2 s has none at the default threshold.

## Viewers' experience
A statement carries increments with a number, and repeats them until they are acknowledged. Totals would count twice after a move to another gateway. Increments
that are sent once would lose exactly the stalls of an outage. Figures are bounded by the session's lifetime, and decide nothing, because any viewer can invent them.

`TestViewersExperienceAgreesWithTheLoadReport` finds the same counts, maxima and rebuffer ratio as the generator's report. CMCD has no durations in version 1, so they are
estimated. One play and one seek of an original in each player, in seconds:

| Player | First segment request to playback | Estimate | Seek | Estimate |
|---|---|---|---|---|
| hls.js | 0.54 | 0.56 | 0.42 | 0.30 or 0.35 |
| Shaka | 0.22 | 0.24 | 0.41 | 0.30 or 0.35 |

The status had only the two seeks' quantiles. The estimate lacks the playlists and the player's own delay before a request. Both players set `su` during a seek, and hls.js sets `bs` too, so only the jump of
the index tells a seek from a stall.

## The six cases
| Case | Cause | Result |
|---|---|---|
| "Add workers" after a restart | Work was costed at the initial estimate, each moved viewer's whole window counted again, and the period began at 1 s | 22 viewers of 3 titles, `--fake-cost 50ms`, 2 slots: 30% before the kill, then 0, 16% for 2 s, and 28 to 37%. The old code showed 4,596%, and 296% after 14 s, in a run that shared its cores with a second cluster |
| `failing` on a saturated gateway | By the code: it reads heartbeats late, and quoted an error from its start | It confirms an unreachable node for up to 2 s. 12,000 viewers on one core reproduced the flash with neither build, so only a unit test covers it |
| "Not growing" after a restart | No history | "Growth unknown" for the first hour without a publish |
| Waiting counted as watching | A stated rate was believed | Only a playhead that advances counts |
| Full disks | Nodes, schedulers and gateways each reported it, and the last two for 30 and 10 s after a purge | One fault, from the disks, and marked members |
| A paused gateway | The page waited for its 10 s timeout | Marked stale after 3.5 s |

## The cost of a status
With 800 workers and 50 gateways, each scheduler returned every gateway's histograms and titles: 599 kB, and 390 ms on the gateway for three schedulers. Schedulers now sum
them: 96 kB and 13 ms (`BenchmarkStatusOfALargeCluster`, synthetic documents, one run each). What is left is mostly the list of workers. A cache was not needed, and would have made the status stale.
