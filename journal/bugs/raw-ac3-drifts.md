# Raw AC-3 at 44.1 kHz drifted

**Found by** an independent tester (a model) of clients. Second 1809 played second 1809.4.

**Cause.** The format has no timestamps. ffmpeg adds up frame durations of 3,134 ticks of 90 kHz, instead of 3,134.69.

**Fix.** For raw AC-3, E-AC-3 and DTS, the probe stores each run of such frames with its rate of drift, which corrects the timestamps and the duration.
The review sees a duration that changes by over 0.1 s.

**Failed attempt.** One ratio for the whole file. A tester (a model) found 30 minutes at 48 kHz 0.4 s late after a start at 44.1 kHz.

**Cost.** The probe of an hour of AC-3 takes 1.0 s instead of 0.6 s, and reads its 83 MiB once instead of twice.

**Test.** `TestRawAC3At44100HzDoesNotDrift`, `TestRawAC3ThatOnlyStartsAt44100HzIsNotScaled`, `TestRawAC3WithTwoSampleRatesDoesNotDrift`.
