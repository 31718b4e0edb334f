# A subtitle segment with an ambiguous `\N` read two minutes of the film

**Found by** an independent tester (a model).

**Symptom.** In Matroska at 30 Mbit/s, on a source with 30 ms of latency, such a segment took 4.3 s instead of 0.3 s.

**Cause.** The cues within a minute decide what the backslash means. Their search read every cluster of that time, although cue points locate them.

**Fix.** It loads the start of each listed cluster at once, and stops at the subtitle. The tester's case took 0.8 s in one run.

**Cost.** A subtitle without its own cue point, in a track that has others, may not count as a neighbour.

**Test.** `TestNeighborsOfACueAreReadByTheirCuePoints`.
