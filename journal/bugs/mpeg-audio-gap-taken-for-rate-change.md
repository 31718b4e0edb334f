# A gap in MP2 or MP3 was taken for a change of the sample rate

**Found by** an independent tester (a model) that rechecked the fixes for workers. It came with the fix for such changes, and was never released.

**Symptom.** After a gap of 8.8% of its timestamp, 44.1 kHz audio played inside the gap for up to 1.5 s.

**Cause.** The filter moved every frame whose timestamp matched the ratio of two rates, and each moved frame made the next one match.

**Fix.** A change of the rate mislabels one frame, so the frame after a moved one is never moved. The tolerance is two frames instead of four.

**Cost.** If a gap matches such a ratio, one frame of 26 ms plays at its start instead of its end.

**Tests.** TestGapInMPEGAudioIsNoChangeOfTheSampleRate, TestAudioFollowsAChangeOfTheSampleRate.
