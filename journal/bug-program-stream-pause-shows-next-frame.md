# In MPEG-PS, a pause showed the frame that follows it

**Found by** an independent tester (a model) that rechecked the fixes for media formats.

**Symptom.** Variable-rate MPEG-2 showed the frame of second 80 from second 62 on.

**Cause.** That frame starts in the packet of an earlier one, so it has no PTS, and was taken to follow its predecessor directly.

**Fix.** A reference frame is presented at the DTS of the next one. That time applies if it is over 0.25 s later than the inferred one.

**Cost.** None. If the next reference frame has no timestamp either, the file does not say where the pause is, and a following frame can still be
shown. The review does not find stored segments with this fault.

**Tests.** TestPauseOfAProgramStreamHoldsTheFrameBeforeIt.
