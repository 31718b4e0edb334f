# The reference archive as the benchmark

The headline came from local files with GOPs of 2 and 4 s, and did not score the first tenth of a run. The customer keeps sealed chunks in
S3. There f3079a9 has a cold p99 of over 30 s at load 0.89, not 2.1 s: it reads each source byte 30 times, saturates, and makes newcomers wait.

## The archive

Ten contents with 2,000 names each, looped from clips of 720 frames. The footage is test media of androidx/media and Vanilagy/mediabunny,
including Big Buck Bunny (Blender Foundation) enlarged from 720p. Slides last 3 hours, and footage 15 or 30 minutes, so that each machine can
hold a copy. Four of the five default-GOP clips have GOPs of 8.3 s; scene cuts gave the hand-held pan GOPs under 4 s.
Each loop leaves a small gap in the audio.

| Reference CPU seconds for a segment, 4 s GOP | Decode | 360p | 720p | 1080p | 720p, fastest and slowest worker |
|---|---|---|---|---|---|
| Hand-held pan | 0.47 | 0.98 | 1.93 | 3.11 | 1.49, 2.23 |
| Street | 0.54 | 1.09 | 1.87 | 2.97 | 1.54, 2.15 |
| Phone scenes | 0.50 | 0.95 | 1.68 | 2.66 | 1.25, 2.08 |
| Animation | 0.43 | 0.88 | 1.43 | 2.00 | 1.05, 1.93 |
| Slides | 0.21 | 0.56 | 0.90 | 1.14 | 0.75, 1.19 |

One set of 100 workers was calibrated, and again 45 minutes later with 720p costs within 10%. The other machines used the same costs. Each trace has the
first seed whose mean load is at least 0.95 of its target peak. `burst_overload_s` covers 22 to 85 s of these traces, because the longest job is near 3 s.
No late wait is excused by that below.

## Each step

`scatter`, seed 100, 97 viewers, load 0.86 with a peak of 0.885. One run for each row, on one of two sets of 100 machines, so differences under 0.15 s mean nothing.

| Cumulative change | Commit | Cold p99, s | Late, scored + unscored | Seek p50, s | Probe p50, s | Read ratio | Slot time over reference |
|---|---|---|---|---|---|---|---|
| None (99 workers) | f3079a9 | 44.9 | 1,156 + 320 | 2.96 | 0.54 | 30.9 | 1.71 |
| Store grants | 9a71b72 | 35.0 | 924 + 308 | 2.93 | 0.61 | 31.6 | 1.59 |
| Ledger, shared chunk reads, resident encoder, yielding on I/O | a8bc1de | 4.72 | 944 + 250 | 2.45 | 0.65 | 7.8 | 1.27 |
| Copied AAC, probe without a process (99 workers) | 5d3ece9 | 4.19 | 674 + 258 | 2.34 | 0.45 | 5.0 | 1.27 |
| x264 without look-ahead | c0eb230 | 2.80 | 10 + 135 | 1.35 | 0.39 | 4.1 | 0.94 |
| First version of the new splitter, overlapped probe reads | 71436e5 and a draft of 35dc51b | 2.50 | 3 + 71 | 1.26 | 0.29 | 4.0 | 0.91 |
| Price of CPU from probes in flight, warm-up (one worker lost) | b803b94 | 2.64 | 7 + 61 | 1.19 | 0.30 | | |
| Duplicates of long parts | ab7c662 | 2.47 | 4 + 74 | 1.07 | 0.25 | 4.2 | 1.04 |
| The same through relays | ab7c662 | 2.44 | 2 + 80 | 1.06 | 0.28 | 4.2 | 1.03 |
| The same without ciphertext between workers | ab7c662 | 2.31 | 2 + 14 | 1.06 | 0.26 | 7.3 | 0.99 |
| Earlier look-ahead; near work reads from S3 | 61ed613 | 2.53 | 3 + 85 | 1.12 | 0.29 | 4.9 | 1.05 |

The four changes of the third row landed within minutes of each other and were not run separately on machines. Their own journals have local figures.

- **Saturation sustains itself.** In rows three and four, 87 to 96% of slot time was must work. Without look-ahead every segment pays its own pre-roll,
  which costs the capacity that look-ahead needs. 15% less encoder CPU ended that state, and so lowered slot time by 26%.
- **Wrong guess:** that the machines had become slower since the calibration. They had not. The encoder gets about 80% of a core: the host takes 6%, the
  worker 6%, and the tunnel and the kernel most of the rest.
- **The tail is pre-roll.** A part at the end of an 8.3 s GOP is estimated at 1.8 to 2.3 s even on the fastest free worker, and takes up to 3 s. A play
  adds 0.3 s of probe and 0.1 s of reads. So 1.3 s is out of reach on these cores with exact frames, and 2.2 s is at the limit.
- **The start is not solved.** 60 plays arrive in 5 s on a cluster that knows no costs or speeds, and nine tenths of all late waits begin there.
  Parts then take up to three times their estimate, because the encoder yields its core to the worker's reads for others.
- Hosts took back five of about 220 machines in an hour. `--source-servers` fails without one of them, so the report also has the denominator of the read ratio.

## The second series

Other machines, with one run for each row. `browse` has seed 102, and `scatter` seed 100.

| Cumulative change | `browse`: p99, late, read ratio | `scatter` |
|---|---|---|
| None (61ed613) | 2.72, 14 + 80, 5.5 | 2.53, 3 + 85, 4.9 |
| Video claims copy the audio; a worker with must work serves no ciphertext (787bf35) | 2.38, 1 + 18, 5.7 | |
| [Takeovers](taking-over-parts.md), 10% less encoder CPU, longer runs (1113a3d) | 2.13, 0 + 10, 6.3 | 2.00, 0 + 6, 5.6 |
| Better estimates, a margin for runs, more reads from peers (about 66f5b76) | 2.05, 0 + 3, 5.8 | |

docs/performance.md has the final runs, on a new calibration and new seeds. Their traces had been simulated, and the first 20 s of two of them played, before.
Of the 28 late waits of the six at 0.89, 26 began in the first 10 s, and 6 outside burst overload. Those that were traced are single jobs at 1.1 to 2.1 times their estimate, while CPU time
was too costly for a duplicate. Not tried: progress reports from the encoder, with which a hedge could start after 1 s instead of 2.5 s.

On ff5e751, which [splits long segments late in a burst](admission-real-video.md), the worst of those traces gave 1.97 s with none late, in one run.
`arrivals` at 150% and 300% then had a seek p99 of 2.08 and 2.21 s, and 0.14% and 0.13% of rebuffering.

- Cheaper encodes **raised** the read ratio, because the freed time went to look-ahead that nobody played.
- The host's own processes grew from 7 to 12% of each core when the network grew from 106 to 214 machines.

## The store with links capped in proportion

100 workers and 9 store nodes at 100 Mbit/s each. All workers restart at 100 s, and four nodes are dead from 150 to 210 s.

| Commit | Before the faults | Log lines for changes of the slow nodes | Four dead |
|---|---|---|---|
| a8bc1de | 0 to 6% rebuffering; sessions wait | 1,178 | Links full; status says to add workers |
| e601ad7, 06c6466 | After the first 20 s, p99 2.1 to 3.7 s in each 5 s; nobody waits | 0 | Links 85 to 90% full; status names the store |

A grant limit of 2 MB was 170 ms of queue on such a link, so live nodes looked silent. The simulation had not shown that.

## Admission on machines

100 workers and 4 schedulers. A worker restarts at 50 s, a scheduler at 75 s and a gateway at 105 s.

| Workload | Commit | Rebuffering | Admitted seek p99, s |
|---|---|---|---|
| `arrivals` 300%, 1 MiB chunks | d15c783 | 0.25% | 14.2 |
| `arrivals` 300% | 71436e5 and the draft splitter | 0.32% | 3.68 |
| `arrivals` 300% | 9727171 | 0.33% | 3.72 |
| `arrivals` 300% | 61ed613 | 0.32% | 3.08 |
| `arrivals` 150%, with request timeouts while 640 machines joined the network | 61ed613 | 2.4% | 11.3 |
| `arrivals` 150% | b4e586a | 0.99% | 7.8 |

Wrong guess: that the network explained the first failure at 150%. Mild overload is worse than heavy overload, and [admission-real-video](admission-real-video.md) has the cause.

At a8bc1de, 83 of 88 sessions of a `browse` run waited while slots were idle. The reserve of an untimed audio track was 0/0, and the NaN stayed in
the ledger's sums. No simulated title had such a track.

## 800 workers and 5,000 viewers

docs/performance.md has both runs. The store did not collapse: commits took 12 to 27 ms with nine nodes, and no election followed the first.
With four dead, the survivors' links carried 132 to 181 MB/s, more than the 100 MB/s that the rehearsal had assumed. Viewers received 74 to 87% of that
peak. Shedding took about 30 s, during which the oldest publishes waited and up to 572 faults were listed.
The tail is longer than on 100 workers. One gateway's missing links and the relays are candidates; neither was isolated.

The load generators' measurements of the 5,000-viewer run were not copied before their machines were released, so only the nodes' metrics remain.
The sampled workers had almost no idle time from 30 s on, and each sent 15 to 20 MB/s.
