# Unrepeated parameter sets before the audit ends, and between keyframes

Left open by [the first fix](inherited-parameter-sets.md). Both bugs are now narrower, and both remain: two valid files can differ in one
packet only, so a seek is proven right only by a read of every packet before it. That cannot take 3 s for 40 GB.

**Kept.**
- A probe that cannot read all keyframes also reads the 64 at which the index suggests a splice: those after a GOP of unusual duration, then those at a
  lasting change of size. An in-band set there holds the title's seeks for the audit. This is a heuristic. It was tried on generated
  titles with a fixed GOP only, and has less to go by where scene cuts set the keyframes.
- A held seek in an indexed title starts a second audit, of every packet, with its own record, leases and permit. The seek waits for it up to 128 MiB.
- An audit reads up to 256 heads at a time instead of 64. Held seeks took 3.9 s (1 GB) and 6.2-6.4 s (40 GB) with 64.
- A probe that reads every packet skipped up to 8 MiB after a missing chunk, and so missed a readable change. It now reads the heads of those keyframes.

The titles of both scripts then had right frames (38.5 and 52.9 dB). The scripts now build titles that give no reason for doubt (11.9 and 15.3 dB).

**Cost.** MP4 with 2 s GOPs in GCM chunks of 16 MiB, in an S3 mock in Go with 30 ms of latency and no limit on bandwidth. One worker, on 4 cores of a
loaded machine. Ranges of three runs, in seconds: the first request of the title, and a cold seek to 89% in 360p.

| Title | 97a6821 | Now |
|---|---|---|
| Default, 1 GB, 2 h | 0.17-0.22, 0.16-0.25 | 0.32-0.44, 0.15-0.34 |
| Default, 7 GB, 3 h | 0.22-0.26, 0.23-0.24 | 0.39-0.40, 0.21-0.25 |
| Default, 40 GB, 3 h | 0.20-0.29, 0.55-0.61 | 0.35-0.37, 0.48-0.51 |
| The same, not sealed | 0.25-0.27, 0.49-0.54 | 0.27-0.29, 0.52-0.55 |
| Sets only in the first packet (held), 1 GB | 0.16-0.18, 0.16-0.18 | 0.33-0.35, 1.48-1.62 |
| The same, 40 GB | 0.18-0.20, 0.53-0.55 | 0.29-0.31, 2.38-2.67 |

The audit of every packet of the 1 GB title took about 20 s and 2.3 s of CPU time, and read 1.9 GB, because a GCM chunk is authenticated first.
A held seek still misses P4 on a slow source, and in a container without an index.

**Rejected.**
- A strict decode as a reason for doubt. Ten changes of x264 and x265 options were decoded with the wrong sets and every flag of ffmpeg's `-err_detect`.
  It reported the four that break the syntax. It reported nothing for another CAVLC quantizer (15.5 dB), scaling matrix (10.1 dB) or chroma
  offset (18.9 dB, and 20.5 dB in HEVC), nor for two nearly invisible ones. Changes that break the syntax of HEVC [are now found](incomplete-hevc-pictures-stored.md).
- The audit of every packet for every title. At the measured rate, each first play of 40 GB would read 76 GB, and seeks would still be wrong for 13 minutes.
- Holding seeks for that audit up to 256 MiB, or at any size. A seek in 249 MB took 0.9-1.2 s, which would be over 2 minutes at 40 GB. With
  80 MB/s for each worker, a tester (a model) measured 4.0 s for 240 MiB against 0.4 s, in a title that had no change. 125 MiB takes 2.0 s.
- Failing seeks with that audit at a damaged chunk. The same tester showed that one flipped bit then stopped every segment.
  Its progress now passes such a chunk, and only its record is withheld. A missing chunk still fails later held seeks, unlike on
  97a6821: the alternative is to risk wrong frames in the titles that give reason for doubt.
- A hold of every seek for up to 2 s. It was built, and gave `inherited_pps_before_audit` right frames (40.9 dB against 11.9 dB). In an S3 mock in Python with
  30 ms of latency, a cold seek to 90% of an ordinary MP4 with 2 s GOPs took 0.74-0.79 s instead of 0.18-0.20 s for 40 minutes, and 2.28-2.31 s instead of
  0.17-0.24 s for 2 h (two runs). A title of that length thus reaches the timeout, stays unproven, and leaves a single-core worker under 1 s for the encode.
- Evidence at the target of the seek. In `inherited_pps_before_audit` its packets are the same bytes as those before the change.
- A refusal for a change in a missing chunk. `TestReadableBytesDoNotShowAChangeInAMissingChunk` replaces the sets of that source with filler of the same size.
  The result decodes without an error to other frames, has no in-band set, and has the same bytes outside the chunk. So only a refusal of such ordinary titles past
  every missing chunk excludes it.
- A record from `seal`, `manifest` or `onboard`. It was measured, but not built.
  - A full probe of 400 MB in memory read 455 MB in 0.09 s of CPU time for MP4, and 4.5 GB in 12 s for MPEG-TS (one run each). MP4 would thus be affordable.
  - 97a6821 ignores an unknown member of a chunk manifest, judging by its code. A single age file has no manifest to hold one.
  - None of the commands reads a title in a usable order. `seal` streams, and the index can come last. `manifest` verifies chunks one by one, and `onboard`
    reads only their ends. Each would need a second read of the whole title, and ffprobe for most formats, which none needs now.
  - Both scripts use plain files, which pass through no command, and a chunk that is missing later was read by none for an existing archive. No row would be removed.

**Tests.** `TestPacketAuditFindsSetsBetweenKeyframes`, `TestOnlyAKeyframeWithoutSetsAfterInBandSetsNeedsAPacketAudit`,
`TestProbeReadsTheKeyframeAtAChangeOfBitrate`, `TestKeyframeAfterAShortGOPIsTheFirstSpliceCandidate`, `TestProbeFindsAChangeAfterAMissingChunk`,
`TestRecordOfAnAuditDoesNotReplaceThePacketAudit`, `TestRemuxOfASupersededVersionIsGone`. Expected to fail: `inherited_pps_before_audit`,
`inherited_pps_between_keyframes`, `held_seek_waits_for_audit`, `TestSeekPastAChangeInAMissingChunk`,
`TestUnchangedInBandSetsPlayPastAMissingChunk`.

**Closed** by [the publish gate](../publish-gate.md): for sets in keyframes, and for every title that is read whole. The splice candidates and the bisection are deleted. The rest is among the known issues.
