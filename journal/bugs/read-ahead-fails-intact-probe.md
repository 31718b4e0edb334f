# A missing chunk just after the bytes that ffmpeg needs failed it at times

- **Found by** `TestCompleteProbeRefusesSeeksPastAMissingChunk`, whose probe failed with "chunk 1 is missing" in 1 of 105 runs on a loaded machine.
- **Cause (read):** ffmpeg's ranges are open-ended, so the source proxy reads ahead by its socket buffers. Any failed read cancelled the process, unless that had ended first.
- **Fix:** damage within a response only ends that response. ffmpeg notices that only if it needs the next byte. It then reconnects, which ends it, and the result is the damage.
  Every other error, and damage at the start of a response, still cancels the process at once.
- **Test:** `TestDamageFailsOnlyAProcessThatReadsIt`. The rare failure itself was not reproduced.
