# Real video as the benchmark

Every load figure came from the fake encoder, which has no probe, audio or pre-roll. `load` accepted real titles, but it probed them all
before the start, fetched no audio and reported no load. So it could not show that commit 3212737 misses the 3 s deadline at every load.

## Decisions

- **The reference encode has its own frozen arguments.** Sharing the encoder's would let each optimization lower the load of a trace.
  For the same reason, the calibration does not go through a cluster.
- **A sample is extrapolated without its start-up.** ffmpeg's launch and the parsing of a 3-hour index would otherwise be multiplied by
  540 with a 20 s sample. A second run that outputs 1 ms measures them, and they count once.
- **Title numbers wrap around the real titles.** The generator and its frozen random streams stay as they were, and so does the
  head of the popularity distribution. A Zipf law over only 10,000 titles would have made more plays warm.
- **Ready segments are not looked up before a run,** because that probes the title. Reading the timeline at the first play was
  rejected without a trial: it races with the first encodes, and would make load depend on the policy. Each run starts from an empty store.
- **Traces are selected by load alone.** With 20 to 90 viewers on titles whose costs differ sixfold, the mean of a 100 s trace can be
  well under its peak. Each run below uses the first seed from 100 whose mean is at least 0.95 of the target peak.

## What failed

- `-stream_loop` on one input delayed the video by 10.7 ms in each loop, to the end of the last AAC packet, so keyframes drifted off
  the 2 s grid by 0.31 s in 10 minutes. Opening the clip once for each stream keeps them exact.
- The longest GOP was first read from the encoded sample. With `--sample 2s`, every title had a GOP of 2 s. It now reads at least 60 s.
- `--peak-load` treated titles 0 to 47 as warm in every workload. That is harmless for synthetic titles, but it would have erased the
  load of a small real archive. It now applies only to `archive`.

## Set-up

100 single-core AMD EPYC virtual machines as workers. Three store nodes, two machines with a scheduler and a gateway each, and the load
generator have 4 cores. Round trips take at least 2 ms, through tunnels that use the nodes' cores, without TLS.

Sources are 20 s clips of 1080p30 H.264 with B-frames at 5 Mbit/s (slides: 0.6 to 1) and AAC, looped to between 10 minutes and 3 hours,
with 1,000 names each. Half are sealed. The footage is test media of androidx/media and Vanilagy/mediabunny, including Big Buck Bunny
(Blender Foundation) enlarged from 720p. Each worker calibrated two of the 16 contents, all at the same time.

| CPU seconds for one segment, 4 s GOP | Decode | 360p | 720p | 1080p | 720p, fastest and slowest worker |
|---|---|---|---|---|---|
| Hand-held pan | 0.54 | 1.09 | 2.02 | 3.09 | 1.56, 2.24 |
| Phone scenes | 0.61 | 1.19 | 1.74 | 2.86 | 1.38, 1.98 |
| Fine texture, added grain, fast motion | 0.46 | 1.00 | 1.75 | 2.73 | 1.45, 2.06 |
| Animation | 0.49 | 0.95 | 1.52 | 2.23 | 1.09, 1.83 |
| Slides with a camera inset | 0.15 | 0.50 | 0.77 | 0.91 | 0.59, 0.94 |

Wrong guess: the clip that was built to be hard costs no more on average than plain camera footage at the same bitrate.

## Commit 3212737

One run of 100 s for each row. GOPs are 2 and 4 s unless stated. No run had a violation. The last column is the CPU time of the worker
processes and their children, over the reference cost of all segments that became ready.

| Workload | Viewers | Load, peak | Late, of cold waits | Cold p99 | Cold seek p50 | Worker CPU |
|---|---|---|---|---|---|---|
| scatter | 22 | 0.19, 0.20 | 34 of 125 | 5.44 s | 2.40 s | 1.10 |
| browse | 20 | 0.19, 0.20 | 15 of 180 | 4.29 s | 1.95 s | 1.12 |
| scatter | 58 | 0.53, 0.54 | 84 of 427 | 4.93 s | 2.18 s | 1.14 |
| browse | 49 | 0.53, 0.55 | 117 of 637 | 4.86 s | 2.16 s | 1.21 |
| scatter | 90 | 0.86, 0.89 | 1,058 of 3,901 | 8.73 s | 4.33 s | 1.32 |
| browse | 83 | 0.86, 0.88 | 792 of 3,617 | 5.67 s | 2.67 s | 1.35 |
| scatter, 10 s GOPs | 58 | 0.53, 0.55 | 146 of 563 | 6.25 s | 2.43 s | 1.25 |
| scatter, S3 | 58 | 0.53, 0.54 | 121 of 496 | 5.28 s | 2.55 s | 1.16 |

- At 0.89 the cluster is saturated: 96% of slot time is must work, against 13 to 18% at 0.55, and each segment costs more CPU.
  Plays are 78 and 88 of the 100 slowest waits, and one waited 9 s for its probe alone.
- Below that, the slowest waits are 1080p plays and seeks. One such encode takes about the whole deadline.
- S3 is four SeaweedFS servers behind a proxy that adds 30 ms to each request. Workers read 38 GB from it in that run.
- With 10 s GOPs, `burst_overload_s` covers the whole run: the last quarter of a GOP needs 9.5 s of pre-roll, and costs over 3 s.

## Limits

- Keyframes lie on the 2 s grid. Sources with scene-cut keyframes or 29.97 frames a second have more pre-roll at the same GOP length.
- Hard links share the page cache, so local reads are cheaper than in a real archive.
- Every segment of a title has the title's mean cost. The longest job assumes that all pre-roll frames are decoded, although the
  encoder omits those that nothing references.
