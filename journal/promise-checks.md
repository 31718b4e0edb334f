# Results of the promise checks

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

`soak` was last run on commit 3212737. It passed, but at other publish rates the store's memory was still rising after 20 minutes,
at about 200 MB. `go test ./e2e` runs six short schedules, and checks all but P4 and P6.
