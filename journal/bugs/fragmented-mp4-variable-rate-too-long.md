# A fragmented screen recording was one pause too long

**Found by** an independent tester (a model) of clients and connectors.

**Symptom.** 120 s with a still passage of 118 s lasted 237 s.

**Cause.** The end was the highest PTS plus duration. A duration is the distance to the next decode time, so with B-frames the long one belongs to a
frame after the pause.

**Fix.** Video ends with its highest PTS plus the duration of its last sample, if that is over 0.1 s earlier. The review sees the duration.

**Cost.** None.

**Tests.** TestFragmentedRecordingEndsWithItsLastFrame.
