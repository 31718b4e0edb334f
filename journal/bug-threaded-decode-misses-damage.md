# A threaded H.264 decode published damaged frames at random

**Found by** an independent tester (a model) of the media fixes.

**Symptom.** Of 12 copies of an MP4 file with one flipped bit in a keyframe, 2 to 7 served the damaged segment with status 200, at 20 dB instead of 43. With one thread, none did.

**Cause.** With frame threads, libavcodec 5.1 can lose the error flag of a concealed frame.

**Fix.** The job also counts the decoder's log line about the concealment. In two runs, no copy served the segment.

Before the first output frame, that line counts only for I- and P-frames from an index: a B-frame can lack a reference after a seek, and ffmpeg's analysis of a source decodes unrelated frames.
So the first frames of a seek without an index, as in FLV or AVI, still depend on the flag. That case was not tested.

**Cost.** Without an index, threads decode past the end of a job. In FLV, the segment before a damaged frame is now refused too if that is 4 frames after its end with 4 threads, or 10 with 8.
At a distance of 0 it was refused before. MP4 is unaffected. [A retry with one thread](bug-flv-refuses-segment-before-damage.md) has since removed that cost.

**Test.** `TestThreadedDecodeReportsAConcealedKeyframe`.
