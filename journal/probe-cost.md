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
- Publishing the manifest before the pages would hide their 5 MB, but a crash would leave a title without its index. It was not built.

## The first job of a title on a worker, from S3
These follow from the requests, and were not timed.

| Step | Before | Now |
|---|---|---|
| Round trips to open a plain file, an age file, a chunked title | 2, 3, 4 | 2, 2, 2 |
| Read-ahead past the packets of a part of an MP4 file | 6 MiB | 1 MiB |
| Sidecar listing in a probe | After ffprobe | During it |
