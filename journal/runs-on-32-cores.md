# Runs on one machine with 32 cores

An otherwise idle AMD EPYC virtual machine on a shared host. "Steal" is the time for which its CPUs waited for the host, set-up included. All clips are generated, and
`--prepare copy` stores the index of one title under every name.

## Encodes
`playhead-bench encodes --seconds 90 --title-duration 10m`: 26 workers, a load of 0.84 with a peak of 0.87. c36299b has unopened titles. The runs alternated, and none had a late wait.

| Series | Commit | Cold p99, s | Cold seek p99, s | Slot time over reference |
|---|---|---|---|---|
| First machine | c36299b | 1.75, 2.04, 1.76 | 1.72, 1.62, 1.71 | 0.69 to 0.71 |
| | 23b1b89b: indexed, the earlier planner | 1.77, 1.85, 1.52 | 1.53, 1.57, 1.48 | 0.65 to 0.67 |
| Second machine | c36299b | 2.63, 1.91, 2.08 | 2.19, 1.78, 1.93 | 0.80 to 0.85 |
| | 68c12056: indexed, the [new planner](split-planner.md) | 1.59, 1.74, 1.68 | 1.50, 1.57, 1.59 | 0.75 to 0.78 |
| Third machine, `--seed 7` | c36299b | 1.92, 2.08, 1.66 | 1.92, 1.99, 1.71 | 0.71 to 0.89 |
| | 181d8a7b: unopened | 2.04, 1.88, 2.12 | 1.92, 1.90, 2.00 | 0.75 to 0.81 |
| | 181d8a7b: indexed | 1.67, 1.61, 2.06 | 1.63, 1.61, 2.28 | 0.76 to 0.97 |

I expected the index alone to lower the p99. It lowered only that of seeks. The second machine was slower relative to its calibration, so the two series do not isolate the planner's gain.

In the third series the medians have ratios of 0.87 indexed and 1.06 unopened, against the required 0.8 and 1. Its steal was 24, 29 and 5 s for c36299b, and 101, 21 and 397 s for
181d8a7b, whose turns were 1.6 times as long. The pair with equal steal has 0.78 and 0.90. A run has about 250 cold waits, so its p99 is the third longest, and the ranges overlap.

## Originals
`playhead-bench originals --arrive-within 30s -- --original-digest-only`, for 50 to 70 s. One run for each row, except the last three.

| Commit | Viewers | Gateways | Worker and gateway cores | Steal, s | CPU ms for each MB | Seek p99, s | Late | Rebuffering |
|---|---|---|---|---|---|---|---|---|
| e9b635e2: pairs over gRPC | 3,000 | 2 | 13, 8 | 10 | 11.5 | 0.39 | 0 | 0 |
| | 5,000 | 2 | | 79 | 11.5 | 46 | 10,638 | 0 |
| | 8,000 | 2 | | 24 | 11.1 | 54 | 28,699 | 0.001% |
| 80e3a8aa: HTTP/1.1, one read | 5,000 | 3 | 16, 7 | 16 | 8.7 | 25 | 2,764 | 1.4% |
| | 6,500 | 3 | | 22 | 8.3 | 28 | 9,563 | 1.3% |
| | 8,000 | 3 | | 9 | 8.0 | 44 | 13,582 | 0.001% |
| ecf1de0a: pacing of 0.4 s | 5,000 | 1 | 18, 7 | 3 | 7.7 | 0.32 | 0 | 0 |
| | 5,000 | 3 | | 103 | 10.1 | 33 | 15,423 | 21% |
| | 7,000 | 3 | | 180 | 8.8 | 39 | 14,736 | 0.07% |
| fe8f9e2c: admissions move with their viewers | 5,000 | 3 | | 19 | 9.5 | 25 | 7,408 | 8.6% |
| 619495b7: a pause is no saturation | 5,000 | 3 | 17, 8 | 4 | 8.9 | 1.07 | 3 | 0 |
| The same with `--share-cache=false` | 5,000 | 3 | | 32 | 8.3 | 0.31 | 0 | 0 |
| 619495b7 | 5,000 | 3 | | 85 | 9.6 | 5.2 | 3,836 | 0.62% |
| 4fa48f31: the [transfer window](transfer-window.md), three runs | 5,000 | 1 | 18, 7 | 12, 39, 536 | 8.7, 10.0, 10.7 | 13, 18, 34 | 3,561; 2,480; 28,921 | 0.01%, 0.01%, 31% |
| 181d8a7b: before it, on another machine | 5,000 | 1 | | 7, 1, 2 | 7.7, 7.2, 7.4 | 0.56, 0.33, 0.34 | 0 | 0 |
| 9e30134e, alternating with that | 5,000 | 1 | | 1, 11, 1 | 7.0, 7.5, 7.0 | 0.27, 0.46, 0.29 | 0 | 0 |

With several gateways, viewers fail over after 0.6 s without an answer, and the failovers add load. The shared cache may cause the first slow answers: one run without it is no proof.
The last run of 619495b7 also had 15,810 connection errors and 515 `title_not_found`. The generator and the object server share a process, and the server answered 404 for any file that it could not open.
A lack of descriptors would explain both, but was not confirmed. The server now answers 500 then.

I suspected the window of the late waits of 4fa48f31. The alternating runs show no such regression on a quiet machine, but 181d8a7b did not run on the slower one, so that stays open.
The third run of 4fa48f31 also ran out of descriptors.

## Films
`playhead-bench seeks --seeks 3` on fe8f9e2c, with the film archive made from a generated noisy clip. One run each. Seconds for a must window:

| Kind | 16 single-core workers | With two four-core workers |
|---|---|---|
| H.264 25 Mbit/s, GOP 250 | 4.1 | 2.4 to 4.4 |
| HEVC 2160p | 3.4 to 4.3 | 2.2 to 2.4 |
| ProRes 422 | 4.4 to 4.5 | 3.7 to 4.3 |
| HEVC 1080p, GOP 250 | 1.8 to 2.1 | 1.0 to 1.3 |
| The other ten | 0.6 to 1.3 | 0.6 to 1.5 |

Why ProRes is late was not examined. Noise gives it a high bit rate, so the 80 MB/s of a request to S3 may be the limit.

## The store
Five nodes on fe8f9e2c, from an empty store, with a directory as the cold tier and `--max-unpacked-entries 1000000`: 24,956 digests a second for 120 s, with a publish p99 of 0.15 s.
One node's unpacked entries stayed at 0.87 to 0.94 million, and its memory rose from 226 to 328 MB. Two purges took 1.3 and 1.7 s. One run.

## Cached responses
They no longer create a context and a timer, which were 3% of the samples of one profile. Timings beside other work varied threefold, so the gain was not measured.
