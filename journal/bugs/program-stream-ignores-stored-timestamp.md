# Variable-rate MPEG-PS ignored a stored timestamp, and went backwards after a seek

**Found by** the developers (models).

**Symptom.** A frame with a stored time of 2.48 s was shown a second early. In 3 of 12 variable-rate sources, separately encoded segments were also out of frame order at their boundaries.

**Cause.** If a packet starts within the headers of a frame, the standard gives its timestamp to that frame, and ffmpeg to the next one, so the demultiplexer dropped it.
After a seek, the times before the first timestamp were inferred backwards, but a sequential read infers them forwards.

**Fix.** `addAmbiguousTimestamp` makes such a timestamp a lower bound. A seek starts early enough to read a timestamp before its time range.

**Cost.** None measured: cold seeks in 250 MB of ordinary MPEG-PS read 7 and 9 MiB, as before. A missing chunk or a flipped bit gave the same statuses.

**Tests.** `TestProgramStreamPacketThatStartsWithinFrameHeadersKeepsItsTimestamp`, `TestSeekInVariableRateProgramStreamShowsTheFramesOfASequentialRead`.
