# A forward jump after a short recording in MPEG-TS was not removed

**Found by** an independent tester (a model). 97a6821 has it too.

**Symptom.** Three joined recordings, the second of 1 s with an earlier clock, lasted 233 s instead of 92 s.

**Cause.** `scanRange` takes a forward jump for a pause if a nearby packet has a timestamp within it. The packets of the first
recording were among those, although they precede a restart of the clock. The first guess, `isPause`, was not the cause.

**Fix.** Only the packets between the nearest restarts on both sides count. The review compares the number of spans, so such a title gets a new version.

**Cost.** No additional reads.

**Test.** `TestForwardJumpBesideARestartIsRemoved`. The tester's script passes too.
