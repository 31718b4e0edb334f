# A seek in H.264 with intra refresh stored wrong frames

**Found by** an independent tester (a model), as two regressions of [the fix for slow seeks](intra-refresh-seek-reads-whole-title.md). 97a6821 was right.

**Symptom.** In FLV, AVI and NUT, a segment had 15 corrupt frames. Variable-rate MP4 and Matroska held an earlier frame in their last segment.

**Cause.** That fix relies on the decoder to withhold frames until the refresh is complete. The tester found 4 of 124 recovery points at which it does not, all with
B-frames. With reordering, ffmpeg 5.1 also drops frames at the end of an input that follow a recovery closely; [counting packets](open-gop-slides-hold-keyframe.md) had already cured the variable-rate case.

**Failed fix.** The fix for slow seeks was first undone only for reordered video. Another tester (a model) then found wrong frames without B-frames, in MP4, Matroska and FLV
(`-tune zerolatency`, `-g 30` or `-g 48`). With ffmpeg alone, 7 of 34 recovery points gave wrong frames, up to 77 frames after the point.

**Fix.** The fix for slow seeks is undone for all video. A wider margin was not tried, since no bound on the corrupt frames is known.

**Cost.** Each job decodes the whole title again, as on 97a6821. The tests that a seek reads little are expected to fail. Those of the search for the period went with it.

**Tests.** `TestSeekInIntraRefreshShowsOnlyCompleteFrames`, `TestSeekInLowLatencyIntraRefreshShowsOnlyCompleteFrames`, `TestVariableRateIntraRefreshKeepsItsLastFrames`.
