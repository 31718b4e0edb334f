# The original of a title with one or two frames never started

**Found by** an independent tester (a model) of media formats.

**Symptom.** hls.js in Chromium stayed at time 0 with ready state 1. Of 18 short titles, that happened to those with audio whose frame count was at
most the reorder depth. Those without audio, without B-frames or with three frames played.

**Cause.** The decoder holds these frames until the end of the stream, which was not signalled while the audio was pending.

**Fix.** Such a title gets no original, and `explain` gives the reason. The review supersedes a title whose stored original is refused.

**Cost.** At most a few frames are encoded.

**Tests.** TestVideoThatNeverLeavesTheReorderBufferHasNoOriginal.
