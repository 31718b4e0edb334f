# Small frames of variable-rate MPEG-PS play early

**Found by** the developers (models).

**Symptom.** Frames that share a packet follow each other at the nominal rate, and a later one is held.

**Cause.** A packet has one timestamp. Two videos with a pause before frame 3 and before frame 6 give byte-identical files, so no reader can tell them apart:
`TestProgramStreamDoesNotStoreTheTimesOfSmallFrames`. No fix is possible for those frames.

The timestamps that are stored [are used](program-stream-ignores-stored-timestamp.md).

**Result.** Those frames have nominal spacing, and a title whose stored times show a pause has a warning.

**Test.** `TestVariableRateProgramStreamWithSmallFramesKeepsItsTimes`.
