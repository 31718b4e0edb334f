# A probe in 0.25 s on one core

## Problem
Every first play waits for the probe. For a 3-hour MP4 it took 0.59-0.79 s on one core: four process starts, two parses of
12 MB of sample tables, and five rounds of commits. It now takes 0.17-0.22 s, clear or sealed (`BenchmarkProbe`, medians of
three alternating runs; the slowest single probe took 0.27 s). Figures in the table are CPU time on a loaded machine.

| Change | Gain |
|---|---|
| Write the SPS and PPS in Go | Three processes of about 0.15 s each |
| A spare ffprobe, which waits on its proxy socket | 0.11 s of latency |
| Show ffprobe a `moov` box whose tables end after 4,096 samples | ffprobe takes 0.15-0.16 instead of 0.26-0.35 s, its start included |
| Parse the tables without copying them, into preallocated pages | Go takes 0.06-0.09 instead of 0.14-0.32 s, together with the row above |
| Publish 128 instead of 32 pages at a time | Three rounds of commits; not timed alone |

- A cache of init segments was rejected: with hundreds of workers and arbitrary picture sizes, most probes would miss it. The written
  headers equal x264's for 100 random source formats, and a segment with other headers carries its own.
- The `stts` box stays whole, because ffprobe derives the duration and the frame rate from it.
- Three earlier runs of the same probe code gave 0.23-0.39 s, against 0.59-0.71 s, on a host with more contention.
- Publishing the manifest before the pages would hide their 5 MB, but a crash would leave a title without its index. See below.

## The first job of a title on a worker, from S3
These follow from the requests, and were not timed.

| Step | Before | Now |
|---|---|---|
| Round trips to open a plain file, an age file, a chunked title | 2, 3, 4 | 2, 2, 2 |
| Read-ahead past the packets of a part of an MP4 file | 6 MiB | 1 MiB |
| Sidecar listing in a probe | After ffprobe | During it |

## From sealed chunks in S3
On the reference archive, f3079a9 took 0.75-1.4 s and read 70-96 MB for each probe. A 16 MiB chunk must be downloaded whole to be
authenticated, and the probe sampled six positions for the original. Every test clip also started ffprobe: Matroska always did, and
MP4 did if its audio packets lasted 1016 to 1040 ticks instead of 1024.

The floor is the gateway's request for the revision (30 ms), the chunk manifest (30 ms), the authentication of the first and last
chunk (55 ms), the rest of a large index (50 ms) and one commit.

Median time of `GET /v1/titles/{id}` in ms, as the range of three alternating runs of three probes, then MB read. Four unpinned workers
shared one host, whose 32 cores had a load of 35 to 70, with `serve-objects`. Each column adds to the one before.

| Title | f3079a9 | [Shared chunk reads](shared-chunk-reads.md) | 1. No ffprobe, no sampling | 2. Overlapped reads, one commit |
|---|---|---|---|---|
| Matroska, 15 min | 883-909, 72 | 1293-1511, 84 | 559-852, 29 | 239-283, 27 |
| Matroska, 3 h | 842-896, 93 | 761-857, 99 | 351-376, 29 | 159-189, 29 |
| MP4, 15 min, index first | 749-809, 76 | 491-665, 83 | 219-248, 32 | 262-297, 19 |
| MP4, 15 min, index last | 873-913, 74 | 520-687, 85 | 298-329, 29 | 301-312, 26 |
| MP4, 3 h, index first | 1001-1046, 70 | 792-969, 106 | 515-631, 51 | 385-429, 47 |
| MP4, 3 h, index last | 1287-1408, 93 | 651-760, 56 | 514-584, 55 | 401-431, 55 |

Step 2 showed no gain for short MP4 titles in those runs, in which only Matroska loaded its end early. Once MP4 did too, one run without
originals gave 171 ms for 15 min with the index last, and 278 and 300 ms for 3 h. On 100 single-core machines at load 0.89, the median wait for a title was
0.65 s before step 1, 0.45 s after it, 0.39 s just before step 2 and 0.29 s after it. Those are single runs, with other changes between them.

1. Go describes H.264 with AAC and text tracks, and tests compare that with ffprobe 5.1 and 7.1. For an original, the probe inspects three
   keyframes at the start, and the last one of Matroska. Any other fault gets an encoded replacement.
2. Both ends of the source load at once, and a `moov` box before its header is read. A Matroska scan that ran past its read plan had
   cost one round trip for each 150 KB, up to 0.9 s in all. The manifest is published together with its pages. A claim that lacks a page
   waits 0.7 s, then repeats the probe, checks it against the manifest's hash of the pages, and publishes them. A claim also loads
   its manifest and pages while its source is being opened, which was not timed.

| Not built | Reason |
|---|---|
| No sample pages: each claim reads slices of the `moov` box | Saves most of the 100 ms of CPU and 5 MB of a 3-hour MP4, but adds a round trip to S3 to every seek |
| Small pages inside the manifest | Once pages are published concurrently and prefetched, they are off the critical path |

A 3-hour MP4 still misses 0.25 s: its index has 16 MB and 830,000 samples.
