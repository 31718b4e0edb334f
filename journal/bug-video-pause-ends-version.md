# A pause of the video in a large MPEG-TS ends the version (open)

**Found by** an independent tester (a model) of clients. 97a6821 had no video track for this source.

**Symptom.** The first segment request of an intact slide lecture answers 410. The next version, from a full probe, played the six segments that were checked rightly.

**Cause,** from reading the code. `findSpans` takes the audio as its reference if the first 512 KiB have no video. `WatchJumps` always takes the video,
so it reports a jump that the full probe does not remove.

**No fix was tried.** A watcher that reports fewer jumps could miss a real one, which gives wrong frames instead of one needless version.

**Test.** `video_pause_ends_version` is expected to fail. It only reports, because the position of the frames depends on the threads of x264.
