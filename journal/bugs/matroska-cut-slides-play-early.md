# Remuxed slides were all shown in the first seconds

**Found by** an independent tester (a model) that rechecked the fixes for media formats.

**Symptom.** A lecture with a slide every 20 s, cut with `ffmpeg -ss 30 -c copy`, showed one slide a second.

**Cause.** The remux gave reordered frames rising timestamps. Such frames are timed by counting, at a nominal rate that is 1 fps for slower video.

**Fix.** Frames are counted only if the first packets have about the nominal rate. Otherwise they keep their timestamps, as in a sequential decode.
The review compares that decision.

**Cost.** None.

**Tests.** TestCutSlidesKeepTheirTimes.
