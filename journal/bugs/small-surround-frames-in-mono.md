# Small 5.1 AAC frames in a mono track were silent

**Found by** the developers (models), as a known limit.

**Symptom.** 5.1 at 64 kbit/s after a mono start gave silence.

**Cause.** Such a frame starts like a mono frame, and only one that is too large for mono led to the check by decoding.

**Fix.** If the decoder rejects a frame of indexed AAC, the job repeats with that check. The review compares silent segments with the source.

**Cost.** A job with a damaged AAC frame runs twice. Not measured.

**Tests.** TestSmallSurroundFramesInAMonoTrackArePlayed.
