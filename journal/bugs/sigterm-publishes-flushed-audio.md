# SIGTERM to ffmpeg stored a dropout

Found by an independent tester (a model) of the encoder. The claim failed, but a segment that ended with the flush packet was already
published: the level fell to 7% for 10 ms.

**Cause.** On SIGTERM, ffmpeg flushes its AAC encoder against silence, and exits with 255 only afterwards.

**Fix.** An audio segment is emitted only after its post-roll has arrived. On Linux, ffmpeg also starts with the signals blocked
that make it flush, which protects video as well.

**Cost.** SIGTERM no longer ends an ffmpeg child, which finishes its job. SIGKILL fails the claim.

**Test.** `TestAudioSegmentNeedsThePacketsAfterIt`, `TestSignalDoesNotMakeFFmpegFlush`.
