# Seeks and first plays in a default `playhead up` on four cores

## Problem and method
Three ordinary sources were late: 1080p with a GOP of 250 frames, ProRes, and large live Matroska. The runs used four cores of a shared 32-core AMD EPYC virtual machine,
for all nodes and the client, with default flags and a local directory in the page cache. A wait lasts from a statement of demand for 720p until the three segments of
its must window are ready. Each seek is in a cold title that has been probed. The clips are generated noise: H.264 at 5 Mbit/s, and ProRes 422 at 190 Mbit/s with PCM.
Old and new builds alternated, except for the last column. The host's other load changed single waits by up to a third.

The limit is a bare `ffmpeg -preset veryfast` of the same 6 s. It took 1.8 and 2.4 s for the H.264, with 5.5 and 6.1 s of CPU time, and 2.1 and 2.2 s for ProRes, with 7.3 and 7.2 s.
Four full cores would need 1.4 and 1.8 s.

## What each change gains
Seconds for a must window. Each column adds to the one before it.

| Source | 6c5b80c0 | One run; PCM indexed | The run keeps its cores; unknown GOPs count | So does the rest of the window |
|---|---|---|---|---|
| GOP 250 in MP4 | 2.5 to 4.5 (12 seeks) | 2.2 to 3.1 (8) | 1.9 to 3.2 (8) | 1.9 to 2.3 (4) |
| The same in live Matroska | 3.1, 3.3 | 3.3, 3.7 | 1.7 to 2.1 (4) | |
| ProRes | 3.1 to 4.7 (9) | 3.3 to 4.5 (6) | 2.8 to 4.2 (6) | 2.9 to 3.3 (3) |
| Three viewers of GOP 250, 0.3 s apart | 3.2 to 5.4 (12) | 2.8 to 5.5 (12) | | 3.3 to 4.8 (6) |

- **One run.** Each segment had its own claim, and each decoded from the same keyframe. The planner took a new claim to have a core of its own, and the blocking one to have one thread.
  It now counts those threads if no other worker has free cores. The encoder no longer restarts after the first segment, unless the next starts at a keyframe.
  The first segment took 0.8 to 1.6 s before, and takes 0.8 to 1.4 s. Among three viewers, its shortest wait rose from about 1.1 s to between 1.3 and 2.8 s, and its longest fell from 4.2 s to between 2.8 and 3.3 s.
- **Keeping the cores.** After the first segment, three look-ahead jobs resumed, and each further segment took 0.7 to 0.9 s instead of 0.4 s.
- **PCM in QuickTime** had no index, so each audio segment launched ffmpeg, which read the interleaved video through the proxy: 0.35 s of CPU time.
  It now takes the resident encoder, and the bytes of its segments are equal. That alone gained nothing visible here, where decoding dominates. It was not timed with S3.
- **The probe of ProRes** decodes 35 frames, since all are keyframes. Slice threads took it from 1.3 to 1.4 s to 0.7 to 0.9 s. One core gains nothing.
  Wrong guess: that the probe sampled keyframes for a larger picture. It does so only below 1080p.

ProRes is late because it is costly: the decoder takes 1.4 s for each segment, two thirds of the job. Three seeks at once in the H.264 need about 4 s of all four cores.

## Live Matroska
[No sample can exclude a join](bugs/joined-live-matroska-short-part.md), so the read of the whole file stays. Seconds for the probe of 1.5 GB, two each:

| Source | Read-ahead of 16 MiB | 48 MiB | Limit |
|---|---|---|---|
| Page cache | 1.0, 1.0 | 0.8 to 0.9 | |
| S3 with 30 ms, 80 MB/s for each request, and 300 MB/s in all | 7.1, 7.1 | 5.9, 5.8 | 5.0 |
| The same with 2 GB/s in all | 7.1, 7.1 | 3.2, 3.2 | About 0.9, the scan |

The wider window costs such a probe 32 MiB, and takes a larger share of a full link from other reads. Index passes keep the narrow one.

| Not built | Reason |
|---|---|
| Play from a sampled probe, and end the version when a scan finds a join | The duration would be wrong until then |
| Follow the sizes of the clusters, one small read each | It is exact, but browsers write no sizes, ffmpeg writes clusters of 32 KiB to a pipe, and a sealed chunk is read whole anyway. Seeks would then wait for the scan instead |
