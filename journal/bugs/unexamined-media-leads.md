# Three wrong answers that were seen once

**Found by** an independent tester (a model), who compared generated files with a sequential decode on clusters. All three reproduce on c36299b, and are fixed.

## H.264 that was cut within an intra refresh

**Symptom.** 11 of 80 cuts with `-ss -c copy` started with 20 to 48 corrupt frames, as in ffmpeg's own decode, which reports no error.

**Cause.** The decoder withholds frames for the count in the recovery point message. After some points, frames refer to missing pixels until the next refresh.

**Fix.** The probe decodes the first packets alone, and again after a copy of themselves. Frames that differ depend on what preceded them. The title holds
the first frame from which all are equal. In seven cuts, the differing frames had exactly the count of the corrupt ones. Only a source that starts with such a message pays the three processes.

**Rejected.** Skipping one more period would lose correct frames in the other 69 cuts. Four times the message's count was too short a window: x264 states 8 frames for a period of 48.

**Limit.** AVI has no timestamps for the copy, and stays as it was. **Test.** `TestCutWithinAnIntraRefreshHoldsItsFirstCompleteFrame`.

## Late audio in ASF

The decoder delay was subtracted only from audio that started with the video. It belongs to the video's timestamps, so it applies to all audio.
**Test.** `TestSlowReorderedASFPlaysAsASourceWithoutReordering`.

## Early slides in AVI

[Both rules for slides](avi-reordered-slides-play-late.md) needed more packets than four slides have, and one needed two equal distances. Slides were up to
10 s early, or late. The rules now compare the packets that exist. **Test.** `TestFewOrIrregularAVISlidesKeepTheirStoredTimes`.
