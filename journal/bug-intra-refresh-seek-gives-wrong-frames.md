# A seek in H.264 with intra refresh and B-frames stored wrong frames

**Found by** an independent tester (a model), as two regressions of [the fix for slow seeks](bug-intra-refresh-seek-reads-whole-title.md). 97a6821 was right.

**Symptom.** In FLV, AVI and NUT, a segment had 15 corrupt frames. Variable-rate MP4 and Matroska held an earlier frame in their last segment.

**Cause.** That fix relies on the decoder to withhold frames until the refresh is complete. The tester found 4 of 124 recovery points at which it does not, all with
B-frames. With reordering, ffmpeg 5.1 also drops frames at the end of an input that follow a recovery closely; [counting packets](bug-open-gop-slides-hold-keyframe.md) had already cured the variable-rate case.

**Fix.** The fix for slow seeks is undone for reordered video. An indexed excerpt of other video also counts the packets of the refresh.
A wider margin was not tried, since no bound on the corrupt frames is known.

**Cost.** With B-frames, each job decodes the whole title again, as on 97a6821. `TestSeekInIntraRefreshReadsOnlyNearbyPackets` had such a case, which is now
`TestSeekInReorderedIntraRefreshReadsOnlyNearbyPackets`, and expected to fail.

**Tests.** `TestSeekInIntraRefreshShowsOnlyCompleteFrames`, `TestVariableRateIntraRefreshKeepsItsLastFrames`.
