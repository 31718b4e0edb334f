# A change of channels made intact, unattenuated audio `source_damaged`

**Found by** an independent tester (a model).

**Symptom.** AC-3 5.1 with sound only on the left and the right changed to stereo. That segment answered 422 with "output exceeds 983040 bytes".

**Cause.** ffmpeg restarts its filter graph at the change, and each graph pads the whole span. Audio with a limiter or from several streams takes `mixStreams`,
which lacked the other path's fallback to a separate decoder.

**Fix.** `mixStreams` uses that fallback when it gets more than the span.

**Cost.** Two more processes for the job at a change.

**Test.** `TestUnattenuatedAudioFollowsAChangeOfItsFormat`.
