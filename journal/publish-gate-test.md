# Independent test of the publish gate, the index pass and the block digests

The tester was a model that had written none of this code. It ran clusters of three one-slot workers against a small S3 server with MD5 ETags,
on four cores of a loaded machine. It compared the decoded frames of each segment with a sequential decode by ffmpeg 5.1.

## Found

| Fault | Cause | Fix, and the option not taken |
|---|---|---|
| Wrong frames or a false `source_damaged` after a splice of H.264 or HEVC with 2-byte NAL unit lengths, in MP4, Matroska and FLV, also if read whole | The library refuses such a configuration record, and a track without one counted as having no parameter sets | Packets are converted to 4-byte lengths where they are inspected. A length parameter on every parser would have changed about 20 calls |
| A long Matroska subtitle was missing once a later one had started, if the cue points had no durations (`mkvmerge --engage no_cue_duration`), also if indexed | The job read only the latest earlier block | Such cue points count as none, so the track gets a scan. Reading each earlier block would cost every job a request for each subtitle |
| One flipped bit of an index bundle in the cold tier made its segments answer 503 | Only a page that was never stored was rebuilt | A probe supplies pages that match the manifest's digests. A new version would have discarded the title's segments |

Open, without an attempt at a fix: MPEG-TS whose audio stream starts after a missing chunk refuses all later segments, although it is indexed.
The probe falls back to the readable prefix, probably because ffprobe needs that stream's first packet. Without that stream, the title plays on.

## Held

404 MB of MP4 at 5 Mbit/s as GCM chunks of 1, 16 and 64 MiB, with `--original-digest-only`. Manifests with ETags and portable ones gave the same figures.

| Check | Result |
|---|---|
| Bytes that `index` reads | 1.03 times the title, with its two timing encodes |
| After a restart, after `rekey`, from the cold tier | No read for the title's description. Originals have the read ratios 1.10, 1.05 and 1.05 to 1.10 |
| A chunk is swapped, sealed again with its nonce, or damaged under the same ETag | `source_damaged`, and `index --force` reports it. After the repair the version stays |
| A flipped bit in a digest record | The same bytes, for a read of the chunks |
| `purge` | No pack remains in the cold tier |
| Splices in MP4, fragmented MP4, Matroska with all, a third or no cues, MPEG-TS, FLV and AVI, below and above the budget | Right frames. A large title with sets in its first keyframe answers one 410 |
| A 260 s subtitle, audio that starts after 270 s, and a gap of 250 s, in nine files of about 160 MB | All present, but for the fault above |
| All workers, schedulers or store nodes killed during a scan; one worker or scheduler paused | Right frames in all 8 runs |
| The first play of 920 GOPs in MP4 or Matroska | At most 9 requests. A seek to the end adds about 940, or 3 if the keyframes have their own sets |
| A chunk is lost before the index pass and returns, or is lost after it | Only a refusal, and one 410 after its return |

Each run of an original costs about one more segment, so runs of one or two segments exceed the ratio 1.2.
The probes of 103 MB of FLV and 111 MB of MPEG-TS read about the whole file, as those of c36299b do.

## Wrong guesses

- That a mean squared error of 135 showed wrong frames. It was the conversion of untagged video to BT.709, and an unspliced file had it too.
- That portable manifests had a read ratio of 3 to 4. A second cluster was reading from the same server.

## Found by reading the code

Both faults reproduced in a Go test, at any size of the source.

| Fault | Cause | Fix, and the option not taken |
|---|---|---|
| A long Matroska subtitle without a cue point was missing, if others had one | One cue point with a duration counted as an index of all | The cue points count only if ffmpeg wrote them, or `NUMBER_OF_FRAMES` equals their number. A complete probe compares them with the blocks. Trusting no muxer would make each seek in a large title scan every earlier packet. So an edited file of ffmpeg over 64 MiB still needs its index pass |
| HEVC with 2-byte NAL lengths ignored orientation messages | ffprobe reports `nal_length_size` only for H.264, and HEVC was parsed with 4 | The probe reads the size from the configuration record. It stores only sizes below 4, so other titles keep their version |

## Not tested

Annex B packets in MP4 or Matroska were not tested. That the segment keys open no digest record was checked only by reading `digestrecord.go`.

## Replaced tests

`TestTitleDataOfAnotherReleaseIsProbedAgain` covered a path that no stored data reaches: all four releases wrote format 2.
`TestTitleDataOfAnUnknownFormatYieldsNoSegment` now requires a refusal.
`TestInheritedSetsThatStillParse` had shrunk to one batch of keyframe heads, and spans two again.
