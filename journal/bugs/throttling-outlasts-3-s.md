# Throttling lasted 8 s if the viewer played

- **Found by** an independent tester (a model) of promises.
- **Symptom:** after 15 s of scrubbing, statements had no soon window for 8 s.
- **Cause:** the bucket ends 4 s above its capacity and leaks 1.5 s a second, but playback was charged 1 s a second.
- **Fix:** above the capacity, only movement beyond real time is charged. Throttling ends after 2.7 s.
- **Cost:** none expected; not measured.
- **Test:** `TestThrottlingEndsWithin3SecondsOfPlayback` in internal/gateway/viewer.
