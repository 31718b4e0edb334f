# Raw AC-3 at 44.1 kHz drifted

**Found by** an independent tester (a model) of clients. Second 1809 played second 1809.4.

**Cause.** The format has no timestamps. ffmpeg adds up frame durations of 3,134 ticks of 90 kHz, instead of 3,134.69.

**Fix.** For raw AC-3, E-AC-3 and DTS, the probe stores that ratio, which scales the timestamps and the duration. The review sees a duration that changes by over 0.1 s.

**Cost.** None.

**Test.** `TestRawAC3At44100HzDoesNotDrift`.
