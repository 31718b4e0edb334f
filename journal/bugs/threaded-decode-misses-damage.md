# A threaded H.264 decode published damaged frames at random

**Found by** an independent tester (a model) of the media fixes.

**Symptom.** Of 12 copies of an MP4 file with one flipped bit in a keyframe, 2 to 7 served the damaged segment with status 200, at 20 dB instead of 43. With one thread, none did.

**Cause.** With frame threads, libavcodec 5.1 can lose the error flag of a concealed frame.

**Fix.** The job also counts the decoder's log line about the concealment. In two runs, no copy served the segment.

Before the first output frame, that line counts only for I- and P-frames from an index: a B-frame can lack a reference after a seek, and ffmpeg's analysis of a source decodes unrelated frames.
Without an index, as in FLV or AVI, the first frames thus still depended on the flag: with 4 threads, 19 of 20 encodes missed a damaged first keyframe. (A damaged first frame of a later segment was missed in none of 36.)
There the line now counts too if the job has several threads, because the retry with one thread decides. So if the first frames of such a source are damaged, another job can be decoded twice.

**Cost.** Without an index, threads decode past the end of a job. In FLV, the segment before a damaged frame is now refused too if that is 4 frames after its end with 4 threads, or 10 with 8.
At a distance of 0 it was refused before. MP4 is unaffected. [A retry with one thread](flv-refuses-segment-before-damage.md) has since removed that cost.

**Tests.** `TestThreadedDecodeReportsAConcealedKeyframe`, `TestThreadedDecodeWithoutAnIndexReportsAConcealedFirstFrame`.
