# One scan of a source, with a visitor for each fact

## Problem
Five audits and the full probe each had their own read of a source: keyframe heads, packets, long subtitles, displaced audio and captions, and for
MPEG-TS the jumps, the program maps, the sequence headers and a copy by ffmpeg. A first measurement gave 14 reads and 25 CPU seconds for each GB of MPEG-TS, and 1.4 to 2 reads
for MP4 and Matroska. Live Matroska was only sampled, which [missed joins](bugs/joined-live-matroska-short-part.md).

## Design
`ffmpeg/scan` has one scanner. A parser for each container yields packets, and reduces video to its **headers**: every NAL unit, but 24 bytes of each slice.
So the visitors need not know the container, and a pass over MP4 or Matroska decrypts about 100 bytes of most packets. The index pass, the probe of a source
within the read budget, and the scans for which jobs wait differ only in their range and their visitors.

| Question | Choice | Rejected |
|---|---|---|
| How does a scan pass a missing chunk? | It reads zeros there. Each parser already resumes after a zero-filled range, so damage has one path | A resumption for each parser: there were three |
| How does a range scan resume on another worker? | It has no state. A record lists its GOPs if one has a parameter set, and records merge by timestamp | A cursor with the decoder's sets, which makes records depend on each other. Omitting sets that equal the first keyframe's: a later range that restores them then looks like one without any |
| How is the list of GOPs bounded in a pass? | `inheritance.Log` merges each GOP into one entry, and drops repetitions. A property test compares it with the full list | A streaming `FindChanges`: a late use of one set can make an earlier keyframe a change, and so alter those after it |
| How are the jumps of MPEG streams found? | The pass notes where timestamps are irregular, and the existing search reads only there | A second, streaming classifier of jumps, pauses and outliers, whose results could differ from the sampled probe's, and so end versions |
| Fragmented MP4, whose index lies between its packets? | The video is scanned while the tables are read. If that finds anything, the indexed scan follows | Reading the tables first touches every chunk |
| Picture sizes? | Headers are compared, and one keyframe of each is decoded. VP9 can change its size in any frame, so its frame header is parsed | Decoding all keyframes, or all frames of VP9 |

## Measurements
`BenchmarkIndexSource`: 16 MiB GCM chunks from `playhead-bench serve-objects` (30 ms, 80 MB/s for each request), two cores, CPU time with child processes.
The sources are loops of 20 s of synthetic noise. **The 32-core virtual machine was shared, with a load of 8 to 180**, and one run could differ from the next by
a factor of 1.8. Three runs each, of 2 GB:

| Source | GB for each CPU second | Reads | Peak MB | Load |
|---|---|---|---|---|
| MP4, H.264 at 5 Mbit/s, index at the end | 1.04 to 1.35 | 1.013 | 133 | 22 |
| The same, index at the start | 1.34 to 1.44 | 1.002 | 124 | 20 |
| The same, fragmented | 0.86 to 1.22 | 1.012 | 129 | 16 |
| The same in Matroska | 0.89 to 0.95 | 1.012 | 135 | 10 |
| Live WebM, VP9 at 2 Mbit/s, all of which is searched for joins | 0.54 to 0.58 | 1.008 | 165 | 8 to 16 |
| MPEG-TS, H.264 at 5 Mbit/s (seven runs) | 0.50 to 0.64 | 1.023 | 162 | 33 to 150 |
| M2TS, HEVC at 3 Mbit/s | 0.53 to 0.59 | 1.009 | 161 | 175 |
| MPEG-PS, MPEG-2 at 6 Mbit/s | 0.53 to 0.65 | 1.023 | 142 | 160 |
| MXF, MPEG-2 at 50 Mbit/s | 0.75 to 0.82 | 1.030 | 153 | 165 |
| AVI, MPEG-4 at 1.5 Mbit/s | 0.61 to 0.71 | 1.027 | 211 | 145 |
| FLV, which has no parser here (one run) | 0.06 | 4.0 | 403 | 75 |

**The target of 1 GB for each CPU second is met only for MP4 at usual bit rates, on this machine.** A profile of MPEG-TS, in CPU seconds for each GB:

| Receiving | GHASH | AES-CTR | Demultiplexing and visitors | Runtime and HTTP | ffprobe |
|---|---|---|---|---|---|
| 0.46 | 0.37 | 0.34 | 0.24 | about 0.25 | 0.3 s for each title |

The first three are the roofline of Go's standard library: 0.85 GB for each second there. In their fastest millisecond, on cached data, GHASH and CTR took 0.12 and 0.14,
so an idle machine should be about twice as fast. That was not measured. The remaining headroom is VAES and VPCLMULQDQ, which the standard library does not use. We did not
want to write our own AES and GHASH for it.

Memory follows the number of packets: 221 to 230 MB for an MP4 of 5 hours with 1.4 million, which also gave 0.55 to 0.64 GB for each second at 0.6 Mbit/s.
A 40 GB MPEG-TS of 17 hours with 66 jumps was read 1.005 times. It peaked at 637 MB, without the worker's pacing of the collector: the 200 MB that were read again
around the jumps stayed in the shared block cache. No 40 GB title without jumps was measured.

Each change by itself, on 0.4 to 1.4 GB:

| Change | Before | After |
|---|---|---|
| ffprobe gets only the `moof` boxes of the later fragments, which it reads whatever it is asked. The sampled probe gains too | 1.41 reads, 0.38 GB/s, 330 MB | 1.04, 0.71, 135 MB |
| MXF is scanned before it is described, because ffprobe visits each partition, and each visit authenticated a chunk | 1.42 reads | 1.07 |
| Start codes are found with SSE2. `bytes.IndexByte` took 0.34 s for each GB of MPEG-2, and 64-bit arithmetic 0.18 to 0.23 | 0.18 s for each GB | 0.06 |
| Ranges up to 256 bytes are decrypted without `cipher.NewCTR`, and the read-ahead is 48 bytes instead of 128 (Matroska at 0.6 Mbit/s) | 0.35 to 0.46 GB/s | 0.46 to 0.56 |
| The analysis of a late stream ends after 64 MiB (one packet with a wrong PID, in 290 MB) | 2.0 reads | 1.4 |
| Hashing each 128 KiB as it arrives, instead of each 4 MiB. Both versions shared one core. **Not kept** | 0.56 to 0.76 GB/s | 0.57 to 0.76 |

## Memory of long titles
Peak resident memory is about twice the largest live heap, because garbage may equal whatever is not a cache. Heap profiles at the peak showed the causes.
The "40 GB" title is 600 MB of MPEG-TS at 5 Mbit/s, 67 times (66 jumps). The others have tiny packets, but as many as 40 GB would have: 4.9 million in 17.8 hours,
or half of that. They were measured with the private caches enabled from 256 MiB on. One run for each figure unless two are given, at a load of 40 to 180. Peak MB, cumulative:

| Change | MPEG-TS, 40 GB | MPEG-TS, 17.8 h | MP4, 17.8 h | MP4, 8.9 h |
|---|---|---|---|---|
| Before | 637, without pacing | 279, 287 | 478, 485 | 299 |
| A private block cache of 16 MiB. The shared one kept the ranges around jumps, and a second copy of the `moov` box | | 292 | 409 | |
| 32 MiB, for four passages at once. `moov` is released after indexing, frame timestamps are varints, and their list is allocated once | 308 | 234 | 332 | |
| 8 MiB for the reader of the probe itself. The varints are released after use | 263 | 219 | 302 | 219 |
| The pacer counts the free buffers of `bufferpool` as cache | **246, 253** | **206** | **261** | **237** |

The 40 GB figures include 10 MB of block digests, which the benchmark holds and a worker stores. That title is read 1.004 times.
**An MP4 of 5 million packets still exceeds 256 MB**: its `moov` box of 58 MB and 41 MB of index pages are live together. The remedy is to parse the tables from the file.

The private caches first applied from 256 MiB on. Forcing them on the tests' sources of 110 MB showed the cost: ffprobe analyses the start several times, and at a high
bit rate read up to 170 MB beyond the size. Six joined recordings were read 2.8 times instead of 2.2. So they apply above 4 GiB.

## A second search for CPU time in MPEG-TS
Nothing was kept. Of 1.33 CPU seconds for each GB (6.6 GB, load 65), receiving took 0.25, GHASH 0.25, CTR 0.28, and the demultiplexer with its visitors 0.22.
The S3 client reads into the piece without a copy, and the pieces are reused: clearing memory took 0.01. The 40 GB title gave 0.75 to 0.81 GB for each CPU second.
Two attempts to avoid cache misses, alternately on 700 MB, where ffprobe weighs more, at a load of 77 to 111:

| Variant | GB for each CPU second |
|---|---|
| Unchanged | 0.44, 0.52, 0.54 |
| A window of 256 KiB in the demultiplexer instead of 512 | 0.48, 0.48, 0.51 |
| Hashing each 128 KiB as it arrives | 0.52, 0.49, 0.49 |

## Checks, and wrong guesses
- The 673 small sources of the encoder's tests were probed with the audits' code and indexed with this. Three descriptions differed: two edit lists whose hidden parameter sets
  are now found, and one by a change of the audio mix in between. Four joined recordings were called damaged, because a join looks like damage to the scan of the whole file.
  Only the scans of their passages count now.
- That the 40 GB file would only test memory. Picture data near a jump looked like the header of an unknown stream, and ffprobe searched all 40 GB for its packets.
  A transmission error does the same, also in the sampled probe.
- That the probe of an index pass needs little read-ahead, since the pass has its own. With 1 MiB, ffprobe read FLV at 22 MB/s. The limit now applies only to containers with a parser here.
- That looped footage is ordinary. Each loop shifts the timestamps by a part of a frame, so the complete probe of such a Matroska file chooses another
  [frame grid](frame-grid.md) than the sampled one, and the title gets a new version. Sources with a constant rate keep theirs.
