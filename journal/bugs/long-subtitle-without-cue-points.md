# A long Matroska subtitle without a cue point was missing after a seek (partly open)

**Found by** the developers (models), who had recorded it as a limit.

**Symptom.** On a running cluster, a subtitle of 10 s across 115 MB, with a short one within it, was missing from its last segment.

**Cause.** Without cue points, a job searches 32 MiB backwards, and further only up to the previous subtitle.

**Fix.** A scan of all blocks lists the subtitles that this search would miss, and the probe stores them. Up to 256 MiB, the probe runs the scan.
For a larger source the audit does, and a title with such a subtitle gets a new version from a full probe. The review runs the same scan, or leaves it to the audit.

The audit ends at the first such subtitle, and resumes after a missing chunk.

**Open.** Above 256 MiB, a seek before the audit has ended can still miss the subtitle. The new version then discards that segment.

**Failed attempt.** In f69ec15, a job whose search had not reached the first cluster waited for the audit. That gave the right subtitle, but delayed every such
title: with only short cues in 1 GB at 100 MB/s, a tester (a model) waited 13.6 to 19 s for a subtitle segment, against 0.6 s. The bytes near a seek give no
sign of a long subtitle, so the wait could not be narrowed, and it was removed.

**Cost.** A source over 32 MiB whose subtitles have no cue points is read once more as a whole. Not measured.

**Test.** TestLongSubtitleWithoutIndexedDurationsInALargeSource. TestBoundedSearchesOfALargeSourceAreWarnings no longer expects a warning for 41 MB, which the probe now scans.
`matroska_long_subtitle_before_audit` is expected to fail.

**Closed** by [the publish gate](../publish-gate.md): the track waits after all, since a late subtitle is better than a wrong one, and `playhead index` removes the wait. `TestSeekIntoALongSubtitleWithoutCuePoints` covers it.

## Removed cue points

ffmpeg writes a cue point for each subtitle, so its files were trusted by their `MuxingApp`. Above 64 MiB, a long subtitle was missing if its cue point had been removed afterwards.

| Option | Result |
|---|---|
| Scan every such track | Each seek with subtitles in an ordinary film of ffmpeg or HandBrake would wait 14 to 19 s for each GB before it |
| Compare the `DURATION` tag with the cues | Finds only the subtitle that ends last. Not built |
| **Trust the cues only while their CRC-32 matches** | Chosen. The probe has read those bytes anyway. An edit in place breaks the checksum, and a rewrite without one removes it |

Without that evidence the track waits for the scan. That includes WebM and `-write_crc32 0`, where ffmpeg writes no checksum. The track keeps its cue page, so an intact title
keeps its version, also through its index pass. `TestLongSubtitleWithoutACuePointAmongIndexedOnes` covers both.

**What cannot be known.** An editor can also recompute the checksum. Let B be an intact file of ffmpeg, and A the same file with a long subtitle in place of as many bytes of one video frame.
A has no cue point for it and a valid checksum of its cues, so it is such an edited file. A and B differ only within that cluster: ffmpeg states no number of blocks or bytes for a track.
The cluster can be any earlier one, so a right answer for both needs a read of all of them. `playhead index` does that. I know no tool that makes this edit.
`TestLongSubtitleWithoutACuePointUnderARecomputedChecksum` is expected to fail.

**The cost,** measured by a tester (a model): a subtitle seek to the end of an intact, unindexed file of 510 MB without checksums takes 6 s on the reference S3 model, against 0.3 s at 15d1f199.
The fix stays, since the wait is better than a missing subtitle. `TestSubtitleSeekInIntactMatroskaWithoutChecksumsNeedsNoScan` is expected to fail.
