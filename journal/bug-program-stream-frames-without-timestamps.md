# Open: small frames of variable-rate MPEG-PS play early

**Found by** the developers (models).

**Symptom.** Frames that share a packet follow each other at the nominal rate, and a later one is held.

**Cause.** A packet has one timestamp. Two videos with a pause before frame 3 and before frame 6 give byte-identical files, so no reader can tell them apart:
`TestProgramStreamDoesNotStoreTheTimesOfSmallFrames`. No fix is possible for those frames.

**Still to fix.** The output also ignores a timestamp that is stored. In the test's source, ffprobe reports the 37th frame 2.48 s after the first, and it is shown after 1.44 s.
No fix for that has been tried.

**Test.** `TestVariableRateProgramStreamWithSmallFramesKeepsItsTimes`, which is expected to fail.
