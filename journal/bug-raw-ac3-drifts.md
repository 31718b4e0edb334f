# Raw AC-3 at 44.1 kHz drifted

**Found by** an independent tester (a model) of clients. Second 1809 played second 1809.4.

**Cause.** The format has no timestamps. ffmpeg adds up frame durations of 3,134 ticks of 90 kHz, instead of 3,134.69.

**Fix.** For raw AC-3, E-AC-3 and DTS, the probe stores that ratio, which scales the timestamps and the duration. The review sees a duration that changes by over 0.1 s.

A tester (a model) found 30 minutes at 48 kHz 0.4 s late after a start at 44.1 kHz. So the ratio applies only if the middle of the source has the first
sample rate. In a file with both rates, parts can still drift by 0.02%.

**Cost.** One more run of ffprobe for such a file.

**Test.** `TestRawAC3At44100HzDoesNotDrift`, `TestRawAC3ThatOnlyStartsAt44100HzIsNotScaled`.

**Open.** One ratio cannot correct a file with both rates. A fix needs the position of each change, and so a read of the whole source. It was not attempted.
`TestRawAC3WithTwoSampleRatesDoesNotDrift` is expected to fail.
