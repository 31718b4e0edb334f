# Durable jobs, and `--require-index`

## Problem
`warm` was a foreground client. It stopped at the first damaged title, lost its demand 10 s after it died, planned every title in memory before the
first encode, and was held to the background byte budget. An index of 3 million titles takes days, and must outlast every process that starts it.
The only durable thing is the store, whose objects are written once, and which deletes only whole title versions.

## Who runs a job
| Option | Result |
|---|---|
| A scheduler | Rejected: it has no source to list, and its lack of a log is what makes it simple |
| The store's leader, with a table in the Raft state | Rejected: a new command, format and migration for something that can be recomputed |
| The gateway that rendezvous hashing selects | Rejected: gateways disagree about who is alive, so results would still need a fence |
| Any gateway, fenced by put-if-absent on the next checkpoint | Chosen. The write of checkpoint n is the lease, the commit of results and the check for a cancellation |

A gateway takes over after 9 s without a new checkpoint, on its own clock. A paused one fails its next write and stops. Two that overlap state the same
demand, which the scheduler merges. The cost is a cancellation that takes up to one heartbeat, 3 s, and 10 s of idle slots after a gateway's death.

## What a checkpoint holds
Titles finish out of order, 1,600 at a time on 800 slots.

| Option | Result |
|---|---|
| The listing's cursor and the open titles' names | 100 kB a second, or 12 GB in 35 hours (estimated) |
| A low-water mark, and a replay of the results since | After two takeovers, the results of titles past the mark can be in any earlier record |
| The listing as write-once pages, and the positions of the open titles | Chosen. A few kB, and no replay. The listing runs ahead, so the progress bar has a total |

Results and the removal of their positions are one write, which is all that "exactly once" needs. Each checkpoint has the running count of
results, so a page is found by a doubling search, and the cursor is a plain number. The same search finds the last record, without a subscription.

## Finding and removing jobs
The first plan was one title version for each job, found by listing the versions of one reserved title. The index keeps a tombstone for each purged
version, and that listing steps over them, so it would have grown with every job ever erased. Sequential job numbers lose a long job behind
1,000 short ones. So the registry is a sequence of whole lists, in blocks of 64 that are retired two blocks later. A fresh gateway read under 40 records after 1,280 erased jobs.

Missed at first: after the loss of most disks, the registry's last record can be unreadable, and no job could have been created again. A lost list
now counts as empty, and `purge --unreadable` selects the records of jobs. No other purge does, and retention skips them because they have no title ID.

Records are not sealed. Store nodes already see title IDs and keep those of purged titles, and sealing would tie jobs to key rotation. Results
expire after 30 days, or at `DELETE ?erase=true`. A plain DELETE only cancels: a client repeats it on another gateway, and must not lose the results by that.

## Empty directories
An empty directory can be a disk that was never mounted. An earlier attempt to fail it was undone because it retried for 60 s. It is now one failed
result, at once, and names `--exclude`. The rule of `onboard`, "has never held a file", was not used: a mount point that once held a stray file would pass.

## `--require-index`
The first version probed, then waited for the index record. The end-to-end test for a change in a missing chunk got wrong frames with status 200: a
damaged pass stores its record but keeps the sampled manifest of that probe. The condition is now the complete manifest, and the pass replaces the probe.
That also starts playback before the pass's timing encode, 1 to 3 s sooner. Ready segments are held too, since a gateway without the flag may have
stored them. Without the flag or an index, all three seeks of `TestSeeksInIndexedTitlesDependOnNoUnreadBytes` are wrong.

The flag is off by default because the first viewer waits for a whole read: 2.7 s for 542 MB from S3 at 30 ms, so about 50 s for 10 GB. The pass
outlives its viewers by up to an hour, or a player that gives up after 20 s would never get a large title. With the worker stopped for 16 s,
ffmpeg and the built-in player in Chromium both started by themselves.

## Predictions of `size`
Three titles of 542 MB as GCM chunks in SeaweedFS, behind a proxy that adds 30 ms and counts requests. One slot, 4 cores of a busy machine.

| Step | Predicted | Measured |
|---|---|---|
| Onboard | 39 requests | 40 |
| Index | 8.7, 8.3 and 8.9 s; 501 requests | 8.3 s and 478 requests; with `--force` 8.3 and 8.1 s, 409 and 408 |

The first comparison was 465 predicted against 1,639 measured. The S3 client divided each 4 MiB piece of the pass into four requests, which a count above
it could not see. Pieces are now fetched whole. My count of 9 requests to onboard, from reading the code, was 13. The prediction for `warm --slow` was not compared with a run.

## Runs
All with the fake encoder, whose pass costs a thousandth of `--fake-cost`, two gateways, two schedulers and three store nodes, on a busy 32-core machine. One run each.
A rerun needs `playhead up --restart=false`, a POST of the IDs `synthetic-0` to `synthetic-99999`, and `playhead-bench load`.

| Run | Result |
|---|---|
| 100,000 titles, 2 workers on 2 cores, the rest on 2 | 239 s. The running gateway used 0.6 ms of CPU for each title, and 300 MB. 3 million titles in 35 hours are 24 a second |
| `index .` of 3 million titles, one gateway, 8 workers of 100 slots on 2 cores, `--fake-cost 100s` | Listed in 25 s, with 326 MB in the gateway and 28 MB on a store node. Every connected slot was busy in each of 14 samples |
| 100,000 titles, 8 workers with a core each, `scatter` at load 0.66. Three workers, both schedulers, both gateways and all store nodes are killed in turn, for 8 s each | Each title once, and none of 1,358 waits late (at most 2.07 s). But the job had no result until the viewers left, and then took 72 s |
| The same with 11 viewers who never seek, at load 0.69, and kills for 6 s | Each title once, and none of 1,980 waits late. The first result came after 2 minutes, once the viewers had their look-ahead, and 18,000 before they left |
| `scatter` at load 0.69 (peak 0.79) for 240 s, with the same kills, after jobs got a share of 2% | Each title once, and none of 1,085 waits late (p99 1.50 s, at most 2.07 s). 17,400 results came while the viewers played, and the rest within 53 s |

Wrong guess: that 70% load leaves 30% of the slots idle. Viewers who seek every minute discard half of their 60 s of look-ahead, and that work fills every slot
well below that load. A job that takes only idle slots then starves, whereas `warm` had been part of the background share. Jobs now have a share of their own.
It keeps them alive, but a large index still needs hours with few encoded plays. Ranking jobs ahead of distant look-ahead was not tried.
