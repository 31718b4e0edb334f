# Upgrades without reviews

## Problem
Up to c36299b, a [review](title-reviews.md) decided whether a stored title was right, with a rule for each defect of each release, and with samples of
the stored segments. Four known wrong answers were defects that its samples or rules missed. Each further change of output needed another rule, and a
check that c36299b had added to the remuxer made the digest-only originals of 97a6821 answer 502.

## Options
| Option | Result |
|---|---|
| A new version for every stored title | Rejected for c36299b: a warm archive would be encoded again, although 167 of the 172 playable titles below have the same output |
| More rules | Rejected: no sample proves a title right, and the review had over 1,500 lines |
| Compare a list of the fields that affect output | Rejected: a field that is added later would be missed, and give a wrong answer |
| Compare every stored field of two probes, except those with the tag `output:"-"` | Chosen. A missing tag costs only a new version |

Probes of earlier releases do not determine their output, because their jobs had defects that left no trace in the manifest. Those titles always get a new version.
The same comparison decides whether a version survives its index pass.

## Decisions
- **Probe first, then supersede.** An earlier version could end without a probe. But if the source is archived or its index is lost, the stored segments are all that plays.
- **The second probe adopts the settings of the first,** which it reads from the stored tracks. Otherwise a changed `--b-frames` or bit rate limit would end every version.
- **No job publishes under an outdated manifest.** A player can have its URLs from before the upgrade, so no gateway has demanded the probe. The job then runs it.
  Refusing the job would have needed the trigger in every path of the gateway.
- **Viewers wait while there are workers.** The review's 2 s let the first viewers of a slow source play a wrong title. Without workers it is still 2 s.
- **A difference that a lost chunk explains ends no version** of c36299b or later, since its stored segments can be the only copy of that chunk. The cost is that its missing segments are refused meanwhile,
  even those of intact chunks, and that an unfinished audit waits for the chunk. A title of an earlier release
  does get a new version then, which refuses those segments: the old ones can be silent.
- **Unfinished audits become one index pass.** c36299b had five kinds. Porting each to the new scans would have needed a mode in which any finding supersedes.
  The pass reads more than an audit of keyframe heads, but only if the store has segments of a kind that depended on an audit, and no record of that audit.
  The test is conservative: a large file whose keyframes all repeat their parameter sets gets a pass too. Its leases are no evidence: an audit that a job requested took its first lease after 30 s.
- **Embedded subtitles get new URLs** if any of their segments is stored. Their text conversion has changed, and a probe reads no cue. Searching the stored text for the
  old defects would have been a review. The video stays warm, because a subtitle version supplies the tracks.

Not covered: what c36299b published on a sample and never audited, such as a faster passage in a large source. Only a whole read of every title would find that, so `playhead index` does.

## Rebuilds of digest-only originals
The digest proves the bytes, so a rebuild checks nothing else, and works for a superseded version. A record does not name its manifest, so the worker tries each
of the version. For each it tries today's packet handling, and then that of f3079a9, which repaired neither padding nor timestamps.
The earlier tests had exempted the originals of every title that got a new version. They now compare all stored URLs.

## Results
c36299b played parts of 172 generated titles with `--original-digest-only`: MP4, Matroska, MPEG-TS and WebM at eight frame rates, with and without subtitles,
plain, as age files and in chunks, 20 of them around 80 MB, and 17 other formats. This release then opened the store with its defaults, two workers and four shared cores.

| | Result |
|---|---|
| Titles whose output is unchanged | All 167 kept their version, also through `playhead index` |
| Titles whose output has changed | All 5 got a new one: jittered WebM, 7.1 PCM, slides with B-frames, ASF with B-frames, VOB with two audio streams |
| Stored URLs with the same bytes | 1,501 of 1,501 |
| First request for a title | Median 0.22 to 0.27 s in three runs, at most 1.6 s |

A 160 MiB MP4 with a parameter set between keyframes, whose packet audit c36299b had not finished, got a new version 1.0 s after its first request.

## What failed
- The first comparison treated a callback in the Matroska index as a difference, and so superseded every Matroska title. It was the safe direction. Fields that JSON omits are now skipped.
- A refused original leaves a partial plan, whose extent depends on the reason. The adopted limit of 0 refuses earlier, so every H.264 title without an original got
  a new version. No unit test showed that. Two titles of the real store did.
- Wrong guess: that the manifest of a version was the only input of a rebuild. Checks and repairs in the remuxer are inputs too.

## Tests of the reviews
| Tests | Promise | What checks it now |
|---|---|---|
| `TestReviewFinds` + `IgnoredFormats`, `AHeldOpenGOPKeyframeInMP4`, `TimestampOutliers`, `JoinedRecordings`, `VideoDefects`, `ChangedTracks`, `TheResultsOfAFailedScan`, `WrongAudioAndSubtitles`, `WrongStreamBounds`. `TestReviewOfASegmentFinds` + `AHeldFrame`, `DroppedAudio`, `AlteredText`. `TestReviewSupersedesOnlyCaptionsThatLostARow`, `TestReviewSelectsEveryCopyAndTheSmallestAudio`, `TestReviewReadsTheSizesOfPackedEntries`. The last assertions of the tests of media fixes, which reviewed their title. The script `operator/review_skips_cold_originals` | Wrong output of an earlier release is replaced | Every such title is: `TestNoSegmentIsEncodedBeforeTheUpgradeOfItsVersion`, and the e2e tests of the four stores, one with a cold tier. The script still passes |
| `TestReviewOfAProvisionalProbeFindsFieldsThatOlderWorkersIgnore`, `TestProbeBesideOlderWorkersAwaitsAReviewAfterTheirUpgrade`, `TestAReviewThatAnOlderWorkerRejectsIsNoFault` | So is the output of a mixed cluster | Such a manifest has probe revision 2. Mixed clusters are refused now |
| `TestReviewKeeps` + `ConstantFormats`, `TheTracksOfACorrectTitle`, `TitlesThatResembleWrongOnes`, `TrueHDWithoutASubstream`. `TestUpgradeReplacesOnlyWrongOutput`, `TestUpgradeFromProbeRevision2ReplacesOnlyWrongOutput` | A right title stays warm | **Withdrawn before c36299b,** where only the stored URLs stay. From then on: `TestUpgradeKeepsOnlyVersionsWithTheSameOutput`, `TestOutputDoesNotDependOnTheSettingsOfTheSecondProbe`, `TestLaterProbeKeepsTheStoredSubtitleFiles` |
| `TestEditBeforeAnUpgradeSupersedesSegmentsWithoutDigests` (expected to fail), `TestReviewOfASegmentWithoutADigestFindsAnEditedFrame`, `TestReviewMarksEntriesOfAPlainFileWithoutADigest` | A version has one content | The first, now on a real store in e2e |
| `TestReviewFindsSilenceWhoseAudioIsInAMissingChunk` (expected to fail), `TestReviewFindsSilenceOfAStillImageBesideAMissingChunk`, `TestReviewThatLacksAChunkDoesNotPass`, `TestReviewThatLacksAChunkStillFindsAWrongSegment` | A lost chunk hides no defect | `TestUpgradeKeepsOnlyVersionsWithTheSameOutput/silence_whose_audio_is_in_a_missing_chunk_is_refused`, and the cases without a chunk of the first row's test |
| `TestReviewFindsALaterFrameInAShortPauseOfAProgramStream` (expected to fail) | A pause shows the frame before it | `TestUpgradeKeepsOnlyVersionsWithTheSameOutput/a_short_pause_of_a_program_stream_shows_the_frame_before_it` |
| `TestReviewSeparatesAnOriginalWithTheFixedTimescale` (expected to fail) | A playlist has one timescale | `TestUpgradeKeepsTheFirstOriginalsAndGivesNewOnesTheTimescaleOfTheRenditions` |
| The review in `TestBrokenFFprobeFailsProbesEncodesAndReviews`. The script `leads/review_passes_with_broken_ffprobe` | A broken worker decides nothing | A failed probe changes nothing: the first row's test, and `TestBrokenFFprobeFailsProbesAndChangesNoEncode`. The script still passes |
| `TestReviewReplacesAnOutdatedManifest`, `TestReviewThatFindsADefectGivesANewVersion`, `TestUnansweredReviewDelaysPlaybackOnce` | Gateways follow the result, and ready segments need no worker | Their successors in `httpapi/upgrade_test.go`, and `TestTitlesOfEarlierReleasesPlayWithoutAWorker` |
| `TestDigestRecordOfOtherBytesSupersedesTheVersion` | A rebuild never yields other bytes | `TestRebuildUsesTheManifestUnderWhichItsDigestWasStored`, `TestRebuildFromADamagedCopyIsAFailureOfTheWorker`. The script `zones/upgrade_breaks_rotated_digest_only_original` passes, and its title is in the store of c36299b |
