# The last slide of an undamaged video was taken for a wrong timestamp

**Found by** an independent tester (a model) that rechecked the fixes for workers. It came with the repair of outliers, and was never released.

**Symptom.** With B-frames, the last slide was shown up to 33 s early, and the one before it never.

**Cause.** A last frame far after the B-frames behind it counted as an outlier if one interval among its neighbours was about twice their median.
That is common at a variable rate.

**Fix.** The 64 frames before it must have a constant rate of at least 10 fps with exactly one missing frame, and it must be over 30 s late.
In MPEG streams, 24 frames instead of 17 must fail to reach a PTS, since x264 can store 16 B-frames after it.

**Cost.** An outlier among the last 32 frames of a variable-rate video stays.

**Tests.** TestRepairKeepsEveryTimestampOfAVariableRate (3,000 seeded sequences), TestTimestampOutlierCostsAtMostOnePacket.
