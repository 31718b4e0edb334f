# The wrong answers of c36299b, and their tests

A tester (a model) that wrote none of the fixes read the test of each wrong answer, and compared its assertions with the planned result.
Row numbers are those of the known issues in the README of c36299b. Rows 2, 3 and 16 [stay open](publish-gate.md#what-cannot-be-known) for large titles that are not indexed.

| Row | Test | Result that it asserts |
|---|---|---|
| 1, 4 | `TestSeekPastAnUnreadKeyframeWithOtherSetsHasRightFrames` | Right frames at the first request, in six containers |
| 5 | `TestLargeLiveRecordingWhoseTimestampsStartAfterThoseOfAShortOne` | The duration of both recordings |
| 6 | `TestEditBeforeAnUpgradeSupersedesSegmentsWithoutDigests` | A new version. Stored URLs keep their bytes |
| 7 | `TestPublishThatPausesWhileASecondCopyAppearsMixesNoContents` | The paused publish commits nothing |
| 8, 9 | `TestUpgradeKeepsOnlyVersionsWithTheSameOutput` | A new version, with a refusal for the lost chunk, and the frame before the pause |
| 10 | `TestLongSubtitleWithoutIndexedDurationsInALargeSource`, `TestSeekIntoALongSubtitleWithoutCuePoints` | The subtitle |
| 11, 15 | `TestLastReorderedSlideKeepsAnIrregularTime`, `TestVariableRateProgramStreamWithSmallFramesKeepsItsTimes` | Nominal spacing and a warning |
| 12 | `TestReorderedASFAtAnOrdinaryRateShowsItsFirstFrameOnce` | Each frame once, and audio in time |
| 13 | `TestFasterPassageBetweenTheSamplesKeepsItsFrames` | 30 fps. Unlike the plan, a large title starts at its sampled rate: the job of the passage publishes nothing, and the title gets a new version |
| 14 | `TestDisplacedShortMatroskaAudioWithoutATagIsNotSilent` | Sound |
| 17 | `TestSlowVideoWithBFramesKeepsTheDurationOfEachFrame`, `TestBrowsersPlayEveryFormatOfOriginal` | The exact frame. Unlike the plan, the title [keeps its original](bugs/seek-shows-neighbouring-frame.md) |
| 18, 19 | `TestLongCaptionOfALargePaddedTrackIsInAllItsSegments`, `TestCaptionsKeepADistantChangeOfTheirMode` | The caption, and three rows |
| 20 | `TestDeletionIsRecordedAfterTheDisagreeingGatewayHasStopped` | 503 during the outage |
| 21 | `TestWarmListingFailsForADiskThatWasNeverMounted`, and the tests of `internal/gateway/jobs` | A failure that offers `--exclude` |
| 23 | `TestAnIncompleteHedgeDoesNotOvertakeAVerySlowProbe` | No claim of an incomplete probe |
| 32 | `TestUpgradeKeepsTheFirstOriginalsAndGivesNewOnesTheTimescaleOfTheRenditions` | As its name says |
| 34 | `TestNoURLHasOtherBytesAfterAnySequenceOfRestores` | As its name says |
| 35 | `TestScenarioAbandonedLogWithoutItsIndexIsNotApplied` | The node is refused. [A window of 250 ms](bugs/abandoned-log-without-index.md) has no test |
| 36 | `TestOnlyADeclaredRestoreOfRemovedNodesStopsTheLiveStore` | The copy exits, unless it has `--restored` |

The three that had no test have `TestCutWithinAnIntraRefreshHoldsItsFirstCompleteFrame`, `TestSlowReorderedASFPlaysAsASourceWithoutReordering` and `TestFewOrIrregularAVISlidesKeepTheirStoredTimes`.

## The 16 later reproductions

| Reproduction | Test |
|---|---|
| `ass_escaped_braces` | `TestEscapedBracesOfAnEventAreText` |
| `jittered_recording_loses_frames` | `TestJitteredRecordingKeepsItsFrames` |
| `mxf_display_rectangle` | `TestMXFShowsItsDisplayRectangle` |
| `player_under_path_prefix` | `TestURLsOfATitleStartWithTheForwardedPrefix`, and `web/test/viewer.test.js` |
| `remuxed_raw_stream_loses_frames` | `TestRemuxedRawStreamKeepsItsFrames` |
| `sidecar_timecode_offset` | `TestSidecarCanCountFromTheStartTimecode` |
| `soft_telecine_loses_frames` | `TestSoftTelecineKeepsItsFrames` |
| `subrip_escape_codes` | `TestSubRipConvertsTheCodesOfSubStationAlpha` |
| `subrip_irregular_timing_line` | `TestIrregularTimingLineStartsACue` |
| `unsupported_sidecar_without_warning` | `testSidecars` of `internal/source/archive`, and `TestSidecarWithAnErrorIsAWarning`, which this check added |
| `unused_channels_lower_level` | `TestOnlyUnusedSurroundChannelsCostNoLevel` |
| `vob_default_audio` | `TestProgramStreamAudioIsOrderedByStreamID` |
| `nginx_serves_plaintext_of_encrypted_title` | `TestProxyMayNotServeThePlaintextOfATitleThatWasEncrypted` |
| `purge_of_unwatched_removes_version_behind_nginx` | `TestCacheHitKeepsASupersededVersionWatched` |
| `removed_subtitle_file_refuses_demand` | `TestDemandOfANewSessionCanNameRemovedSubtitles` |
| `upgrade_breaks_rotated_digest_only_original` | `TestUpgradeKeepsOnlyVersionsWithTheSameOutput` |

## Deleted tests

No older reproduction was dropped: the two that test a review pass without one. Each promise in [the table of the reviews' tests](upgrades.md#tests-of-the-reviews) has a test that exists,
except the one that was withdrawn on purpose: a right title of a release before c36299b does not stay warm.

The removal of the benchmark's warm ranges had also removed the only assertion on the length of a range response, which the warm step still uses. `TestWarmReceivesOnlyThePrefixOfEachSegment` restores it.
