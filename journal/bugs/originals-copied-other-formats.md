# Originals copied what their init segment does not describe

**Found by** two independent testers (models), of indexing and of inputs from other projects' bug reports.

**Symptoms.** Each segment had status 200.

| Source | Result |
|---|---|
| AAC that changes from mono to 5.1, or from 5.1 to 7.1, in any container | 330 frames did not decode, and browsers stopped. In Matroska, the encoded track was silent too |
| AAC that changes from 48 to 16 kHz in indexed MPEG-TS | 150 frames did not decode |
| H.264 or HEVC in MPEG-TS with a PES packet for each slice | 400 pictures for 200, none of them right |
| VP9 or AV1 that changes its aspect ratio | Chromium showed a square of 100 pixels as 200x100 |
| VP9 or AV1 that changes its matrix | Chromium showed (40, 190, 70) as (27, 169, 70) |
| H.264 with an undefined level | Shaka found no variant that it could play |

**Cause.** A packet was copied unless one of a list of checks failed, and the list held what its author had thought of.

**Fix.** Each codec now has to show that a sample is one whole frame of the init segment's format. Otherwise the segment gets a replacement, or the title an encode.

- AAC: [a parser](../aac-layouts.md) finds all channel elements of each frame. The ADTS header must state AAC-LC at the track's rate.
- H.264, HEVC: a sample has exactly one first slice, before any other. A PES packet must not start within a NAL unit.
- MPEG-TS: the continuity counter is followed between PES packets too. A jump before a keyframe counts only if the packet before it has no stuffing.
  A tester found that this still refused intact streams that were joined from files with their own counters. So a jump to 0 or 1 directly after a program table is no loss.
- VP9, AV1: the size in each frame header, also within a superframe, and the colours of each keyframe are compared with the title's description.

All these checks are off when a stored digest is rebuilt, and no stored plan changes. A stored version whose audio copies were all decoded before they were stored
keeps that track at its next index pass.

**The index pass** omits a track that no encode can replace if one of its segments fails these checks, so that no viewer meets the end of the version.
Building every segment is exact, but reads each such title twice. So the scan compares the headers of MP4 and Matroska, and only a stream with a change is built.
MPEG-TS always is. The scan does not see a size that only an AV1 frame header states, or a later frame of a VP9 superframe. Those still end the version during playback.

**Not done.** Joining the slices into one sample would have kept the original, but a stored digest could then come from either rule. The AV1 library only
approximates references, so a frame header that it cannot parse is no evidence. The first golden test of the segment bytes used packets that no decoder
accepts. It now rebuilds those, with the same digests, and compares a build with a rebuild of valid ones.

**Cost.** The AAC parser takes about 0.3 ms for 2 s at 128 kbit/s. A damaged frame of surround AAC now ends the version of a large title, where it stopped the player before.
Wrong segments that are already stored stay until the title is purged.

**Tests.** `TestOriginalKeepsTheFormatOfItsInitSegment`, `TestPartOfAFrameIsNotCopiedFromATransportStream`, `TestEachChangeOfTheAACLayoutIsEncoded`,
`TestChangeOfTheSampleRateInATransportStreamIsNotCopied`, `TestLevelThatBrowsersRefuseIsNotCopied`, `TestStoredAudioCopySurvivesAStricterCheck`,
`TestRestartOfTheContinuityCounterIsNoLoss`, `TestIndexPassOmitsATrackThatWouldEndItsVersion`, `TestIndexPassFindsOrdinaryStreamsUniform`.
