# A seek decoded its pre-roll three times on one worker

- **Found by** an independent tester (a model) of the scheduler.
- **Symptom:** in a default `playhead up` on four cores, the must window of 1080p with a GOP of 250 frames took up to 4.5 s, and 6.6 s on a busy host.
- **Cause:** each segment had its own claim, which decoded from the same keyframe on the same cores. Look-ahead work resumed after the first.
- **Fix:** one run with all threads, during which far work stays suspended. It takes 1.9 to 2.3 s: see [the measurements](../plain-use-seeks.md).
- **Tests:** `TestTheOnlyWorkerWithFreeCoresDecodesAPrerollOnceForAMustWindow`, `TestBlockingRunRestartsOnlyAtAKeyframe`, `TestABlockingRunKeepsTheCoresUntilItHasSlack`,
  and `TestABlockingSegmentGetsAllCores`, which had required that far work resumes after the first segment.
