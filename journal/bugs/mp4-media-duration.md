# MP4 audio was silent after the duration in its `mdhd` box

**Found by** an independent tester (a model) of media formats.

**Symptom.** With an `mdhd` duration of 0, or in the wrong timescale, the audio was silent from segment 1 on. An M4A was cut short.

**Cause.** `Stream.End` came from the declared duration, and a job after it encodes silence without reading the source.

**Fix.** `correctEnds` takes the end of audio from the `stts` box, bounded by the edit list, also for PCM, which has no index. A declared end within
100 ms stands, so that stored descriptions remain equal.

**Cost.** One pass over each audio track's `stts` box in the probe. Not timed.

**Test.** TestAudioLastsAsLongAsItsSampleTable.
