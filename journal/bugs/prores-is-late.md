# ProRes was late (partly open)

- **Found by** a developer (a model), with `playhead-bench seeks`.
- **Symptom:** a must window took 3.1 to 4.7 s on four cores, after a probe of 1.4 s.
- **Causes:** the decoder needs 1.4 s for a segment at 190 Mbit/s. Look-ahead work shared the cores, PCM in QuickTime had no index, and the probe decoded 35 frames on one thread.
- **Fix** of the last three: the window takes 2.9 to 3.3 s, and the probe 0.8 s. A bare ffmpeg takes 2.1 s: see [the measurements](../plain-use-seeks.md).
- **Tests:** `TestPCMInQuickTimeIsReadWithoutItsVideoAndEqualsTheResultOfASeek`, `TestOnlyProResIsDescribedWithSliceThreads`.
