# Results of the promise checks

## Commits 32a78b5 and 74fe60d

The two differ in fixes of media, of markers and of the cold tier's location record.

| Check | Commit | Result |
|---|---|---|
| `chaos --scenario random --seed 7500000 --runs 40 --parallel 3`, on 32 cores, with P4 and P6 judged | 74fe60d | No violation in 23,764 audited segments, 5,801 checks of P4 and 1,313 of P6. The run queue reached 0.3 in 4 of the runs |
| `chaos --scenario soak --seed 7300001`, on seven cores | 32a78b5 | No violation in 24,086 audited segments, at a run queue of 0.53. A store node's descriptors rose from 72 to 84 |
| The differential test, 200 seeds from 44000 | 74fe60d | Passes |
| The request checker of an independent tester (a model): real video from sealed chunks in SeaweedFS, 34 faults, 29,012 requests, 1,977 decoded segments | 74fe60d | No violation. It rejected 14 of 14 falsified records |
| The same with five store nodes, after a rolling upgrade from 97a6821 under load, on a loaded machine | d42bdd9 | 8 of 1,177 must waits took 3.1 to 6.8 s. No other violation |

After its first runs, the tester let that checker allow 5 s during a worker's fault, exempt waits above 90% reported load, and accept 503 for purged segments.
On b78226f, 14 of its waits had still taken 3.1 to 6.5 s. It covers neither disk faults, restores, the cold tier, tokens, nginx nor subtitles.

## Commits 37437af to 3ebb094

A model that wrote none of the code checked P1 to P6, recovery, dead ends, purges, and that the cold tier keeps no orphaned pack.
It also wrote the four fixes below, which nobody else has checked. The machine had 32 cores, and mostly a load average over 100.

### Chaos runs
Seeds 5190099 to 5190303 with `--patch clock-hook`: on 37437af, from 5190195 on 9b8ecec, and from 5190240 on 3ebb094. Of those 205,
56 were `random-operator` and the rest `random`. 63 had a directory as cold tier, 16 SeaweedFS, and 41 used ffmpeg. They had 1,359 faults.
All 112,076 audited segments were identical, and P2, P3, P5 and purges had no violation. Four runs below ended before their audit.

| Run queue | Runs | P4: late waits, checks | P6: misses, checks |
|---|---|---|---|
| Below 0.3, all on 3ebb094 | 21 | 0, 3,193 | 0, 413 |
| From 0.3 on, so invalid for P4 and P6 | 184 | 4,156, 23,834; in 64 runs, from 0.41 on | 211, 3,970; in 7 runs |

| Seed | Violation | State |
|---|---|---|
| `random-operator` 5190182, directory | Dead end: full nodes had nothing to move. Orphaned shards were reclaimed from 2% of a file's size, which includes the holes of moved records | Fixed in 3ebb094, with a test. The seed then passed |
| `random-operator` 5190277 and 5190299, directory | One orphaned pack each stayed for 90 s. Both runs ended with lost members. A pack is left to the member that began it, which is the probable cause | **Open** |
| `random-operator` 5190284 | Counted as P1: `verify` exited with `electing a leader` after a follower had lost its leader for 36 ms. Later ones passed, as did the audit of all 1,372 segments | **Open**: `verify` should retry |
| `random` 5190104, directory | A paused gateway died of SIGHUP just as the shell that had started the runs exited. No code sends that signal | The seed then passed |

`split-workers` 5190010 had no violation on 3ebb094, at a run queue of 0.03.

### Real video and saturation
`up` ran 5 store nodes of 200 MB with a cold tier, 3 gateways that shared caches of 100 MB, and single-threaded workers. The source was
four reference clips, looped to 192 s, as AES-GCM chunks behind `serve-objects`. `load` played renditions and originals while a script
killed, restarted, paused and slowed nodes, and killed encoders. The audit followed with 2 store nodes dead.

| Run, trace seed | Commit | Workers | Faults | Audited | Peer reads | Joins | Distinct bodies decoded |
|---|---|---|---|---|---|---|---|
| Overlapping faults, 5190001 | 37437af | 8 | 54 | 3,513 | 3,123 | 35 | 1,253 |
| The same with `-race`, source caches of 32 MiB, and recycled buffers overwritten, 5190002 | 37437af | 4 | 31 | 1,154 | 1,175 | 8 | 630 |
| `--original-digest-only`, 5190004 | 9b8ecec | 10 | 34 | 2,184 | 1,336 | 108 | 1,323 |
| Fake encoder, a `storm` of 3,000 viewers, the gateways on one core and the schedulers on another, 5190003 | 9b8ecec | 3 | 9 | 35,546 | | | |

P1, P2, P3 and P5 held, with no data race. All four runs were overloaded, so they say nothing of P4 and P6. The last deferred 667 starts;
that its schedulers were saturated was not confirmed. 105 parts were allowed to take over the next, but no counter says how many did.

Every frame of an original, and every audio packet, equalled that of the source at its time. Each of 58,957 encoded frames was compared
at 160x90 with seven source frames, and had at least 33 dB against its own. Two, of about 1 kB each in a nearly still scene, were clearly closer
to an earlier one, at 46 dB against their own: skipped blocks after a part's keyframe. With the reference shifted by one frame, 51 of 51 sampled bodies failed.

A log of the first run showed that a move and a reclaim could free one block together, so a node under-counted its disk use. c4ae5a3 fixes that.

### The check for `store_full`, and busy must windows
Three planted bugs ran in `no-faults --cold-tier directory --seed 5190006`.

| Planted bug | Failed publishes reported | P5 violations |
|---|---|---|
| Moves start 4 s late, and publishes neither wait nor retry | 456, from the workers' logs | 2,072 |
| Moves start 4 s late | 0, correctly | 364, and 0 on 9b8ecec |
| Nothing moves, for 80 s | **0**: the timeout did not name the lack of space. 43 since bcbc29b | 1,441, and only that report on 9b8ecec |

A worker with a publish older than 2.5 s offers no slots, and a scheduler without slots refused demand. So a store that was only slow made
must windows `busy`. It now accepts demand while its workers wait for an overloaded store. Without holding that state for 3 s, 8 violations remained.
This fits the P5 miss of `destroy-minority` 4028891 below, but is not shown to be its cause. On 3ebb094 that seed had no P5 violation in two runs.
None of its waits was late at a run queue of 0.12, and 3 of 432 at 0.65.

## Commit 7d3f321

Each run had 8 virtual cores for all its nodes, 3 to 9 store nodes, and 80% load on all workers but one. A fifth of the random
and split runs used ffmpeg on sealed titles, and over half had viewers of originals. Waits include the encode.

    playhead-bench chaos --patch clock-hook --scenario NAME --runs COUNT

300 runs with 2,761 faults, 1,240 of them actions of an operator, had no violation of P1, P2, P3 or P6, no dead end, and no segment
served after its purge. All 363,041 ready segments were audited.

| Scenario | Runs | Late must waits | Longest wait during a fault |
|---|---|---|---|
| `random`, `random-minority` | 40 | 0 of 9,871 | |
| `random-operator` | 40 | 0 of 8,083 | |
| The same, two runs on the 8 cores | 160 | **430** of 37,803, in 12 runs with run queues of 0.47 to 0.74 | |
| `split-workers --patch eager-splits` | 20 | **142** of 16,932, in one ffmpeg run with a run queue of 0.49 | 2.35 s with the fake encoder, 33 s in that run |
| `destroy-minority` | 5 | **6** of 2,044, at most 5.0 s, while 4 of 9 nodes were repaired | 2.10 s |
| `stall-minority` | 5 | 0 of 1,812 | 2.19 s |
| `paused-worker --workers 7`, 1 s encodes | 5 | **1** of 1,748 | 3.07 s; 1.99 s for the paused segment |
| `paused-coordinator` | 5 | 0 of 3,220 | 0.59 s |
| `power-loss` | 5 | 0 of 656 | 2.07 s, with all store nodes off for 1 s |
| `scheduler-failover` | 5 | 0 of 12,451 | 0.17 s with one killed, 0.72 s with one silent, 1.31 s from the restart of all |
| `gateway-failover`, `rolling-restart` | 10 | 0 of 3,588 | 0.53 s, and no error but broken connections |

**P5 failed in two runs.** Must windows were briefly `busy` during that repair of 4 nodes. The other run had 500 responses for a title
whose probe a restore had undone. Such a title now answers `busy`, for about 5 s.

`soak` ran on commit 3212737. It passed, but at other publish rates the store's memory was still rising after 20 minutes,
at about 200 MB. `go test ./e2e` runs six short schedules, and checks all but P4 and P6.
