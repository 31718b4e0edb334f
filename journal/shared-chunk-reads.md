# Reading each GCM chunk once, across workers

## Problem

A GCM tag covers a whole chunk, so every part, audio claim and probe downloaded whole chunks, in one request each. On 100 machines that gave a
read ratio of 27 to 32 with chunks of 16 MiB and 110 with 64 MiB, and a cold p99 of 15 s or more at a load of 0.89.

The roofline for a cold seek in the model (30 ms, 80 MB/s a request, 300 MB/s a machine) is one round trip for the chunk manifest, and one with a
transfer of 13 ms: 73 ms. One machine needs 56 ms more for a chunk of 16 MiB, and 224 ms for 64 MiB.

## Digests that prove the tag

The digest of a 64 KiB block is its GMAC under the chunk's key, which the standard library computes at 6.9 GB/s. GHASH is linear, so 256 digests give the tag
in 0.11 ms, in whichever order and on whichever machines they were computed. The same digests then authenticate range reads, also after the object has
changed. SHA-256 would be a second pass, and would need one machine to see the whole chunk and the others to trust its verdict.

The digests reveal GHASH's key, so they travel encrypted, under a key derived from the source identity and bound to their request. The request holds the
chunk's manifest entry under the same key. An owner thus needs no manifest, which would be another round trip, and only a holder of the identity can make it read.

## Designs

`BenchmarkSharedSeek`: 20 of 40 workers open a cold title and read the same 3 MB, over loopback on an idle 32-core VM. Times are until the last has
its bytes: the range of the medians of three runs, of 11 seeks each (3 in the first two rows). "Paused" lists 4 silent workers that are never removed.

| Design | 16 MiB | 64 MiB | MB read | Paused, 16 MiB: median; maximum |
|---|---|---|---|---|
| Each worker, one request (the previous design) | 309-333 ms | 952-966 | 336; 1,342 | |
| Each worker, parallel ranges | 149-157 | 319-337 | 336; 1,342 | |
| One owner shares digests | 135-140 | 315-322 | 77; 127 | 131-134; 337 |
| **Four owners** | **106-109** | **144-147** | 77; 127 | 99-114; 292 |
| Sixteen owners | 107-117 | 115-121 | 77; 127 | 286-289; 492 |

The rows are commit 280bbb4 with other values of `maxSliceCount` and `maxParallelRanges`. Parallel ranges give most of the time, sharing gives the bytes, and
dividing gives the rest. Sixteen owners nearly always include a paused one, and cost each claim four times the calls.

Not built: owners that feed a seek would send 60 MB at about 100 MB/s each. Claims that follow the holder of a chunk would put the parts of a seek on one core.

## Digests alone miss the read ratio

Wrong guess: once chunks are read once, the ratio is near 3. Counting the ranges of the simulator's claims (100 workers, GOPs of 4 and 7 s, a trace for load 0.89,
at that encode cost and at 75% of it):

| Source bytes for each byte fetched | `scatter` | `browse` |
|---|---|---|
| Authentication, chunks of 16 MiB (64 MiB) | 2.0-2.3 (3.7-3.9) | 2.4-2.7 (4.9-5.0) |
| Look-ahead video | 1.3-1.8 | 1.3-1.8 |
| Must video, mostly parts | 0.8-1.1 | 1.1-1.5 |

Interleaved audio reads the same bytes again, and probes read chunks that nobody plays: an estimated 6.5 to 8 in all. So owners keep their ciphertext, and
look-ahead work reads it from them. That costs CPU on both workers, and `--peer-read-share` sets how much of it does. It was 1 in the runs below, unless stated.

On 100 single-core machines, `scatter` at 0.89, one run each. Other changes came between the commits, and the two runs of 5d3ece9 had different machines:

| Commit | Share of encodes that are look-ahead | Read ratio | GB between workers | Cold p99 |
|---|---|---|---|---|
| Before | | 31.6 | 0 | 35 s |
| a8bc1de | 4% | 7.8 | 2.4 | 4.7 s |
| 5d3ece9, share 0 | 36% | 6.6 | 0 | 3.9 s |
| 5d3ece9 | 14% | 5.0 | 12.5 | 4.2 s |
| c0eb230 | 77% | 4.1, of which authentication is 3.0 | 24 | 2.8 s |

From 2.4 to 24 GB, the worker process, the network tunnel and the kernel's threads rose from 9.1% to 10.6% of the CPU samples. In a later pair of runs on the same
machines, share 1 had a ratio of 4.2 and a p99 of 2.47 s, and share 0, which ran second, 7.3 and 2.31 s. Late waits at the start were 74
against 14. Wrong guess: the cause is the runs that are due right after a play. Reading those from S3 gave a ratio of 4.9, and still 85 late. In that run, idle slots
copied 635 audio segments that were over 10 s ahead within the first 4 s, all through peers. Audio is now copied within the claim for its video.

With share 1, 10% of the workers paused at load 0.8 gave 2 late waits after the start, and 1% of S3 requests faulty at 0.89 gave 4, as many as without faults.
Relays on 100 workers changed neither the ratio nor the p99 (2.44 against 2.47 s).

## Keeping transfers away from urgent encodes

One `browse` trace at 0.89 on 100 machines, one run each, with audio copied by the video's claim. The scheduler changed between the rows too.

| An owner with urgent work | Read ratio | GB between workers | Cold p99 |
|---|---|---|---|
| Caches and serves (two other traces, separate audio claims) | 5.5, 5.7 | 18 | |
| Neither caches nor serves | 5.7 | 6.0 | |
| The same, and 2 s of slack count as urgent; longer look-ahead runs | 6.3 | 4.7 | 2.13 s |
| Caches, but does not serve; all soon work asks; MP4 runs read 2 instead of 6 MiB ahead | 5.8 | 9.0 | 2.05 s |

The 58 GB of the third row were 25 of authentication, 10 of must work, half of it pre-roll, 19 of look-ahead, of which 3 were never encoded, and 3 of lone audio claims.
Wrong guess: 5.3 for the fourth row. Owners were urgent about 40% of the time, so they now refuse only while a viewer is stopped at their segment.
That gave 5.0 on two other `browse` traces, and 4.3 and 4.4 on `scatter`.

A slice that is not cached passes through a buffer of 128 KiB, and costs no page fault. That applies to probes and remuxes.
Not built: the first reader supplying the digests of its own range (an estimated 0.35), and scanning Matroska while the encode runs instead of before it.

## Failures

- A timeout on the owner's answer would make all 20 readers fetch the chunk exactly when S3 is slow. So the owner sends heartbeats, and only 200 ms of
  silence moves a slice to its second owner, and then to the reader. The owner hedges S3.
- With 1% of the requests failed or delayed by 2 s, one hedge left 2 of 198 seeks at 1.6 s, the time of a timeout and retry. A request now has up to three hedges,
  within a budget of 10%.
- With 62 viewers of originals on each single-core worker, a fixed 200 ms failed 242 calls a worker in two minutes, in a run in which two workers may have lacked
  the archive. The timeout now grows with the delay of recent responses. Gateways also moved requests after one slow remux, which any seek is, and now use a
  moving average. Neither change was measured alone.
- Cached digests can be those of a chunk that has since been repaired, or of another machine's copy. A reader reports damage only after reading the chunk by itself.

## Connections at 800 workers

Any worker can claim any title, so random owners connect every pair, and most calls would start with a handshake. Compared on paper: owners within
fixed groups read a chunk once for each group, which is the old read ratio. A small set of owners has too little cache and bandwidth. So above 128 workers, a
call goes to a relay in the owner's group, one of about the square root of the worker count. That doubles the traffic between workers, and leaves about 56
outgoing connections, which empty calls keep open.

## Round trips

- Opening a title took a HEAD and then GETs, and reopening it a HEAD. It now takes one GET, and reopening a chunked title takes none: only the chunks that
  the cached manifest describes can pass authentication. A single age file needs a second GET, for its last unit.
- With 100 workers, nearly every claim is the first of its title on its worker, so that GET still cost a claim 33 ms on average. The manifest now has an
  owner too, which keeps the age file and answers under the same encryption.
- A probe starts to authenticate the last chunk together with the first, since most indexes are there.
- Blocks of 1 MiB with read-ahead took several round trips for one GOP, and read past its end. Blocks now have 64 KiB, adjacent ones load together, and the
  demuxer announces its ranges: exact ones in MP4, and an interpolation between cues in Matroska. A linear one was too short for 16 to 65% of the
  windows of six clips, since keyframes are large. Counting a quarter of a GOP's bytes at its start leaves 2 to 29%, for 13% more bytes.
- Not built: authenticating the next chunk early. Look-ahead work already does so, and for a play it would save the 10 to 50 ms by which authentication
  outlasts the range read, at the price of a chunk for each viewer who leaves.
