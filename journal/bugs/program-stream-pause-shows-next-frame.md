# In MPEG-PS, a pause showed the frame that follows it

**Found by** an independent tester (a model) that rechecked the fixes for media formats.

**Symptom.** Variable-rate MPEG-2 showed the frame of second 80 from second 62 on.

**Cause.** That frame starts in the packet of an earlier one, so it has no PTS, and was taken to follow its predecessor directly.

**Fix.** A reference frame is presented at the DTS of the next one. That time applies if it is over 0.25 s later than the inferred one.

**Cost.** None.

**Stored segments (partly open).** The review finds a segment that ends in the pause: two such titles of 97a6821 got new versions with right frames on a running cluster.
It misses a pause that starts and ends within one segment. No fix was tried: it needs a comparison of every frame, in every stored segment of MPEG-PS.
`TestReviewFindsALaterFrameInAShortPauseOfAProgramStream` is expected to fail.

**Several frames without a timestamp.** If the next reference frame has none either, a later frame is still shown during the pause, and no fix is
possible: with `-muxdelay 20`, ffmpeg wrote byte-identical files for a pause before any of the frames 51 to 57. On a running cluster, 32 of 32
such files (MPEG-1 and MPEG-2, eight positions, two mux delays) showed the same frame in the pause as ffmpeg's sequential decode.

**Tests.** TestPauseOfAProgramStreamHoldsTheFrameBeforeIt.
