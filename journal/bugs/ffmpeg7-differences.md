# Differences with ffmpeg 7 (partly open)

**Found by** the developers (models), who ran the tests of `internal/encoder` with ffmpeg 7.1.1 on PATH. CI has only 5.1.
Each failing test was repeated with sources written by 5.1, with and without `playhead-encoder`, which linked 5.1. ffmpeg 8 was not tried.

## Fixed

**Inherited parameter sets were lost: wrong frames with status 200, or `source_damaged`.** A regression since 97a6821. With ffmpeg 6 and 7, a job
[pipes its input to ffprobe first](pixel-aspect-ratio-with-ffmpeg7.md). The packet repair inserted the sets only in that first feed, so the
encode lacked them. With 5.1, the search for orientation messages also feeds an input twice. Each feed now resets the repair, at no cost.
`TestEachFeedOfAnInputHasTheInheritedSets` fails without the fix under 5.1 too. These tests showed it under 7.1:

- `TestProbeFindsInheritedSets`, `TestInheritedSetsThatStillParse`, `TestPacketAuditFindsSetsBetweenKeyframes`
- `TestAuditCoversEachPassageOfAJoinedSource`, `TestSeekToAKeyframeWithoutSetsWaitsForTheAudit` (MP4 and Matroska)
- `TestOriginalWithInheritedSetsThatTheProbeFinds`, `TestOriginalWithChangesMatchesSequentialDecode`

**The last of reordered slides in AVI replaced the two before it.** Also on 97a6821. After a seek to the last open GOP, the only decoded frame is the
flushed keyframe, which ffmpeg 7 gives the timestamp 0. The start filter now rejects that timestamp for slides, so the job seeks further back, as with 5.1.
`TestReorderedAVISlidesKeepTheirTimes/open_GOPs` fails without the fix only with ffmpeg 7 on PATH.

## Open

Each is a refusal, and also occurs on 97a6821. The tests are expected to fail with ffmpeg 7 on PATH.

| Test | Cause | Attempt |
|---|---|---|
| `TestTrueHDInATransportStreamPlays` | ffmpeg 7.1 rejects the specifier `p:PROGRAM:i:PID` in `-map`, although ffprobe accepts it | `p:1:a:i:PID` and `p:1:#PID` are rejected too. `p:1:a:N` works, but would select another stream if the program map changes |
| `TestOggThatWasCutWithinAGOPPlaysItsAudio`, `TestCutOggPlaysNoAudioFromBeforeTheCut`, `TestCutOggWhoseFirstOpusPagePrecedesTheCutPlays` | ffmpeg 7 writes the negative frame numbers of cut Theora modulo 2^32. Workers of both versions measure 47,721 hours. Files that 5.1 has cut play with both | Recognizing those numbers in `correctCutOgg` was not enough: the duration stayed |
| `TestThreadedDecodeOfFLVIgnoresDamageAfterItsSegment` | The retry with one thread does not help. Probably ffmpeg 7 decodes ahead of its filters | None |

The last cause may also explain `TestDamagedFramesAreRefused/ogv_hole`, which refused the intact segment 0 in one of 9 runs of 7.1 on a source written by 5.1,
under load. It passed 8 runs on 97a6821, which counts the same message of the demuxer. It is not marked.

## Faults of the tests

These still fail with ffmpeg 7 on PATH.

| Test | Cause |
|---|---|
| `TestSeekInIntraRefreshReadsOnlyNearbyPackets` | The generator writes 1,796 of 2,000 frames |
| `TestSeekInOpenGOPSlidesShowsTheCurrentOne/mp4` | The generator's edit list hides the last frame, also from a sequential decode. It passes with the source of 5.1 |
| `TestSeekToAKeyframeWithoutSetsWaitsForTheAudit/h264.ts` | The muxer repeats the parameter sets at each keyframe. It passes with the source of 5.1 |
| `TestFasterPassageOfSmallMatroskaKeepsItsFrames`, `TestFasterPassageBetweenTheSamplesKeepsItsFrames`, `TestReviewOfASegmentFindsAHeldFrame`, the program streams of `TestSparseVideoPlaysAsASequentialDecode` | ffmpeg 7 rejects the generator's options. With sources of 5.1 the results equal those of 5.1 |
| `TestAudioSegmentNeedsThePacketsAfterIt` | `-frames:a 103` yields 104 packets, so the segment has its post-roll |
| `TestResidentEncoderWritesTheBytesOfFFmpeg` | It compares the bytes of two builds of the libraries |
| `TestBothResizersYieldTheSamePicture` | Its limit is that of zscale, which this build lacks |
| `TestReviewFindsVideoDefects/picture_format` | The title is superseded, with the message about the aspect ratio |
| `TestReorderedAVIWithOrientationMessagesPlays` | That known bug does not show with ffmpeg 7 |

## ffmpeg 6.1.2

Sixteen tests of `internal/encoder/ffmpeg` failed on 32a78b5e. One showed [a bug of every version](truncated-matroska-hides-join.md), two the cut Theora above,
and eight are among the faults of the tests above. The other five:

| Test | Cause |
|---|---|
| `TestRandomAccessToSparseVideoMatchesSequentialDecode/seed_3` | ffmpeg 6's own `-c copy` gives frames of the source wrong timestamps. It passes with the source of 5.1 |
| `TestVideoThatNeverLeavesTheReorderBufferHasNoOriginal`, `TestAuditPassesShortMatroskaAudioWithoutATag` | They pass with sources of 5.1. Not examined further |
| `TestErrorsOfAnEncryptedTitleQuoteNoSourceText` | It expects no quote for a plain title either. The encrypted case passes |
| `TestSeekInIntraRefreshOfAnUnknownEncoderReadsOnlyNearbyPackets` | A read exceeded its limit. That fast seek has since been removed |
