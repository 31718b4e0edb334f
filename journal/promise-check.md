# Independent check of direct shard writes, shared chunk reads and the resident encoder

A model that wrote none of that code checked recorded histories against [the promises](../docs/guarantees.md): P1 to P6,
recovery after every fault, no dead end for an operator, and no segment served after its purge.

## Gaps in the chaos runs
Their chunked titles were age files, so no run had read a GCM chunk. A program built by `--patch` had no `playhead-encoder` beside
it, and silently launched ffmpeg. Two of seven generated videos are now GCM chunks of 2.3 MB, under new names for each title so
that no digest is cached. The source is still a directory: ciphertext and manifests from peers, and relays, are not covered.

## Chaos runs
204 seeds from 2472900 on db141a8, in 14 scenarios, 54 of them with ffmpeg. They had 1,161 faults, 226 of them operator actions.
`soak`, `each-fault` and `paused-worker` were not run.

| Promise | Result |
|---|---|
| P1, P2, P3, recovery, dead ends, purges | No violation. All 133,709 ready segments were audited |
| P5 | 5 responses in `random-operator` 2507300: a worker reported a destroyed index page as an internal error. It is now `busy`. The history was not kept; a loss of most disks is the probable cause |
| P4, P6 | 4,000 of 54,815 waits were late, in 75 runs. 421 missed P6, in 17 runs |

Running 13 at once on 32 cores was a mistake for P4 and P6: the late runs had run queues of 0.32 to 0.96. Eight of those seeds, in
eight scenarios, were repeated two at a time on 748cde4. With run queues up to 0.26, none of 5,142 waits was late. So a run
queue of 0.3, not 0.5, can already invalidate a run.

48 seeds from 2651200 then ran on 1ef6b6b, which has all fixes named here, five at a time: 279 faults, 91 of them operator actions,
and 36,189 audited segments. The only violation was of P4: 3 of 8,537 waits, in `random-minority --encoder ffmpeg` 2651204 with a
run queue of 0.41. The first took 3.5 s. That seed was not repeated.

## A commit without shards
Found by reading, and confirmed by `TestCommitOfShardsOnALostMajorityIsRejected`. A worker holds receipts of two nodes while the
third lags. Both disks are lost, and `purge --unreadable` continues from the shorter log. The receipts then look newer than the
new incarnations, and the survivor's process ID is unchanged, so it committed a segment that no disk held.
Using the committer's replica nonce as its process ID failed: the survivor stays a voter. Receipts now carry their holder's nonce.

## Chunk authentication
Reading found no fault. Every range is compared with digests that have matched the tag before it is decrypted. Digests reveal
the GHASH key, and travel only in messages encrypted with the source key. A capture of 29 MB between the nodes of a cluster with
5 workers and no TLS, with one split segment, had no sample of the source or the output, and not the AES key, the GHASH key or the
first digest. The same search found 321 source samples in the viewers' traffic. One changed byte failed the 4 segments that need its chunk.

## Differential media tests
168 of 168 originals with mid-title changes, and 500 of 504 random sources, passed (`-first-seed`).

| Seed | Source | Result |
|---|---|---|
| 2536373 | H.264 with one B-frame in MXF, 60 fps | Frames of other times. ffprobe's base rate is 30, from repeated DTS. Fixed: the edit rate applies |
| 2507304, 2522158, 2550351 | MPEG-4 Part 2 at 12.5 or 12.25 fps, in MPEG-TS or Matroska | Each frame is shown twice, apparently because the probe keeps the bitstream's tick rate. **Open** |

## The faults of f3079a9
A script drove the built programs of ae24605. None of these reproduced: the 12 defective originals, subtitle markup, target
durations, declared bandwidth, pins and ambiguous names, key rotation, deleted chunks, subtitle text in logs, cached CMSD, outdated
and differing copies, rotated credentials, a purge after the loss of two disks (4 times), an undone purge, subtitles after an
upgrade from either release, and a partial restore of 3 of 7 processes in both start orders. No token was in nginx's logs, but no
`crit` error was confirmed. `idr_pic_id`, an `avcC` with two PPSs, CodecDelay and ffmpeg 7 were not tried.
