# A packet index for MPEG-TS, M2TS, MPEG-PS and MXF

## Problem
A 720p segment of a 30 Mbit/s M2TS took 3.6 CPU seconds, and the same packets in Matroska 1.6. Each job launched ffmpeg, which analysed
the start of the file, bisected it, and decoded from 2 s before the segment. It read 90 MB for 8 MB of packets, so any missing chunk on that
path failed the job. For MXF, ffmpeg reads every partition in each job.

## Options
Only the chosen ones were built.

| Option | Verdict |
|---|---|
| A table of all packets, piped as Matroska | The worker would need a frame parser for each audio codec, and Matroska has no ID for LATM or Blu-ray PCM. The times of the frames within a PES packet would come from other code than before |
| Seek points, and ffmpeg on a section of the file | Keeps the launch and the analysis, and lacks the rate control and the scaler of the resident encoder |
| **Seek points, and one stream piped as MPEG-TS** | Chosen for MPEG streams. libav's own parsers split and time the packets, as before. The worker writes a program map with one stream, so no analysis is needed |
| **Seek points, and packets piped as Matroska** | Chosen for MXF, whose demuxer takes its times from index tables that a pipe cannot reach. MPEG-2 states its order in `temporal_reference`, and PCM is counted |

Evidence is kept for each interval between two seek points, not for the title: one transmission error would otherwise cost a whole broadcast
its index. A regular interval has decode times that advance by at most 1 s, pictures that start with their PES packets, no frame without a
timestamp other than a second field, and no byte outside a packet. It thus has no outlier and no jump, and the job reads the stored
bytes without the views that rewrite timestamps. The first parameter sets precede each excerpt, as ffmpeg's analysis supplied them.

MPEG video in a program stream already used the resident encoder. The index only replaces its bisection.

At first, the probe of a source within the read budget also built the index, since it reads every packet. Only the index pass does now. The tests of a lost connection
and of a lack of memory in the ffmpeg program use small transport streams, and so do most tests of seeks: with the index they no longer reached the path that every large unindexed title takes.

## Results
`go test ./internal/encoder/ffmpeg -run '^$' -bench PacketIndex -benchtime 1x -clips 'DIR/*'`: eight single segments on one thread, ffmpeg 5.1,
1080p titles of 60 s with synthetic grain, a heavily loaded AMD EPYC. Three alternating runs (one for MPEG-PS). Megabytes are those that a job
requests from the worker's cache, so a range that is read twice counts twice.

| Source | Track | CPU s before | CPU s indexed | MB before | MB indexed |
|---|---|---|---|---|---|
| H.264, 30 Mbit/s, M2TS | 720p | 3.58, 3.57, 4.02 | 1.84, 1.73, 1.75 | 90 | 9.9 |
| | AC-3 | 0.57, 0.66, 0.48 | 0.09, 0.11, 0.06 | 95 | 14 |
| The same in Matroska | 720p | 1.76, 1.57, 1.63 | 1.61, 1.59, 1.84 | 21 | 19 |
| | AC-3 | 0.09, 0.10, 0.13 | 0.12, 0.09, 0.08 | 27 | 27 |
| MPEG-2, 18 Mbit/s, MPEG-TS | 720p | 1.45, 1.79, 1.53 | 1.02, 1.14, 1.06 | 19 | 6.1 |
| | AC-3 | 0.26, 0.32, 0.20 | 0.10, 0.12, 0.07 | 22 | 7.9 |
| The same in MPEG-PS | 720p | 0.88 | 0.89 | 31 | 36 |
| | AC-3 | 0.26 | 0.09 | 32 | 12 |
| MPEG-2, 50 Mbit/s, MXF | 720p | 1.52, 1.70, 1.72 | 1.37, 1.33, 1.40 | 26 | 30 |
| | PCM | 0.25, 0.26, 0.16 | 0.09, 0.07, 0.07 | 36 | 19 |

One hour of M2TS (1.8 GB, two audio streams) has 31 kB of bundled pages, and one minute of MXF 650 bytes. The pass over that hour, from a
local file, ran at 0.97, 1.86 and 2.01 GB for each CPU second with the index, and at 1.35, 1.29 and 2.00 without, in at most 114 MB.

Matroska also skips the filters that follow a change of format. Forcing that for M2TS gave 1.64 s against 1.74 s in one run, which is within the
noise. It was left out: a constant SPS does not prove that no later frame is interlaced, so the frames could differ from those of a seek.

## What the differential test found
`TestRandomAccessByPacketIndexMatchesSeeks` encodes each segment with and without the index. Through the ffmpeg program, the video must have
the same bytes. About 140 random sources ran with ffmpeg 5.1, and 12 with 7.1.

- **MP2 at the start of a stream.** No stream type means layer 2, and libav's parser gives the first frame after a change of the layer no duration.
  Stream type 4, which makes libav probe the codec, did not help. `-fflags nofillin` would move the frames after a damaged one. So the first job of MP2 keeps its seek.
- **A fault of the seek, not of the index.** Before the keyframe of an HEVC seek, only PES headers with a timestamp were erased. A picture without one reached
  the decoder, which then output the job's frames in the wrong order. It is fixed.
- **Concealment follows the start of decoding.** In two sources with flipped bits, the outputs differed: in the damaged HEVC frame itself, and by the 10.7 ms
  of a lost DTS frame, which a job closes up because it is below `minAudioGap`. Two seeks with different starts differ in the same way.
- **Since [fixed](packet-index-test.md), with ffmpeg 7.1 and without the index too:** in interlaced all-intra H.264, a run that passes a removed outlier shows its later frames 15 frames late (seed 10).
- The piped input at first bypassed the check for keyframes whose parameter sets could lie in a missing chunk. Reading the code found that, not the test.

## Missing chunks
A chunk that is lost after the pass fails only the jobs whose ranges need it. If it is missing during the pass, the bytes after it become a passage, as in FLV,
provided that neither side has a jump and the missing time is at most four times what the bit rate predicts, plus 5 s. A smaller jump can hide in the gap. The segments
then play at their recorded times, and the title gets a new version when the chunk returns.
