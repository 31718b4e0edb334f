# A pause of the video in a large MPEG-TS ended the version

**Found by** an independent tester (a model) of clients. 97a6821 had no video track for this source.

**Symptom.** The first segment request of an intact slide lecture answered 410. The next version, from a full probe, played rightly.

**Cause.** x264's look-ahead stored the frames around a pause together. `isPause` consults the other streams only if the search has seen one.
The probe's search had, but that of `WatchJumps` had read only video, so it took the pause for a jump. The first guess, that the two
use different reference streams, was not the cause.

**Fix.** The watcher's search starts with the streams of the title's description.

**Cost.** At a gap of the video, a job can read up to 16 MiB on each side, as the probe does. Not measured.

**Test.** `TestWatchJumpsDistinguishesAPauseOfAdjacentVideoPackets`. The tester's script passes too.
