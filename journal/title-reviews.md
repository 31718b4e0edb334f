# Which stored titles survive an upgrade

The reviews were deleted after c36299b. [upgrades.md](upgrades.md) describes what replaced them.

## Problem
3212737 gave some sources wrong frames, and its manifests lack fields that later features need. Manifests and segments are
write-once. A warmed archive must stay warm, but a wrong title must not be served for good.

## Options
| Option | Result |
|---|---|
| Raise the profile revision | Rejected: every title is encoded again, to correct a few percent |
| Decide from the stored manifest, on the gateway | Not possible: a missed stream or a false keyframe leaves no trace in it |
| Encode stored segments again and compare | Rejected: it costs as much as a new version |
| Probe again on the first play, and compare | Chosen. Nothing scans the catalog, and the second probe also supplies the new fields |

The result is a second manifest at index `ProbeRevision` of the manifest track, with index pages of its own, or the marker that
supersedes the version. The first design put a defect field into that manifest. The marker for edited sources already did the job.

The gateway waits 2 s, once. Without a wait, the first viewer of a wrong title would get wrong frames and then 410. With an unbounded
one, a warm title would need a worker and the source. The demand is in the soon tier, because every title in use needs it at once.

## Results
21 titles were warmed by 3212737 and then requested from the new build on the same data directory. The 6 right ones kept their
versions and bytes, 13 wrong ones got new versions, one wrong one is now refused, and one refused one now plays.

Two checks model a fault of the old build instead of reading it from a field: the rounding of a segment's start time, and frames
lost after an open-GOP keyframe. On 33 generated files near those conditions, they flagged exactly the 8 that the old build got wrong.

Wrong guess: that a false keyframe always meant corrupt output. The H.264, VP8, VP9 and AV1 decoders reject one, and the old build
then sought further back. A public VP8 file was superseded for no reason before those codecs were exempted.

Where proof would need a full decode, the review supersedes: any change of the SPS, open-GOP HEVC in MPEG-TS, and program streams
with several frames in a packet. It does not find bit errors, or a change of geometry between the 16 samples of a large source.

## Probe revision 2
f3079a9 also stored wrong copied segments, at positions that no probe reads. A check for each fault would have modelled the old
remuxer. Instead, the review rebuilds stored segments of copied tracks and compares digests, which covers faults that are fixed later too.
At first it took 16 of each track if the source had over 256 MB, because each can cost a chunk, and the others stayed wrong until a purge. It now takes all,
in the order of their times, so it reads once more what viewers have played. Gateways demand it for 15 minutes instead of one, or it would never end.
It skips the digest records of a large source, because a mismatch at their next rebuild supersedes the version.

Encoded audio was silent where the source changed to 5.1. Checking every segment would read each warm title whole. Silence is small, and the index has
the sizes, so the review checks the 64 smallest. A few frames that were dropped for irregular timestamps do not show that way.

| Difference | Result | Reason |
|---|---|---|
| Init segment of a copied track | Supersedes only if that track has a stored segment | 44 of 99 public originals get a colour description, and `warm` never stores originals |
| Cues of a subtitle file | A subtitle version supplies them, and the video stays warm | |
| None, in subtitle files of 3212737 | The stored subtitles stay in use | Revision 1 always derived a subtitle version, which demand did not cover |
| Audio phase within 4 ms | The stored phase stays | It depends on the rounding of Matroska timestamps |

`TestUpgradeReplacesOnlyWrongOutput` opens a data directory in which f3079a9 played six sources in both modes.

## Probe revision 3
97a6821 stored silence, held frames and lost cues for sparse video, and took passing faults of a worker for content. Raising the revision
alone would have superseded its right titles, because the review assumed an older release:

| Assumption | Now |
|---|---|
| A stored segment that cannot be copied is wrong | From revision 2 on it can be a replacement, which its in-band SPS or its channels show |
| Audio that needs a repair was dropped | Only before revision 2 |
| An original has the fixed timescale | The stored plan says so |
| All audio tracks are copied, or none | Each track keeps its kind |
| The first probe knew no more than the review | The parameter sets of a full probe are kept |

The new checks compare content where they can, so that they do not depend on the cause. Of the 64 smallest segments of each audio track,
those with three silent frames in a row are encoded again, and supersede the version if the source has sound there. That also finds the silence
from a reset connection or a broken ffprobe. The text of embedded subtitles is compared with a rebuilt segment: in a source over 64 MiB,
only if the cue points list more cues than it has, or it has a bracket. Held frames are found
in the index instead: a frame that is stored before one that is due 60 s earlier. A title with such a pause is superseded even if nobody played the pause.

Other held frames are [sampled](bugs/review-keeps-held-frames.md). A flushed audio packet and pages of two probes leave no trace. Only a purge removes them.

`TestUpgradeFromProbeRevision2ReplacesOnlyWrongOutput` opens a store in which 97a6821 played five right and five wrong sources, once with
a move to the cold tier and once in digest-only mode. The right ones include an original, replacements, repaired audio and a full probe.
