# `TestSchedulingRecovers` failed at times

- **Found by** earlier runs of the test suite on an overloaded machine.
- **Symptom:** beside about 15 busy threads on 5 cores, `scheduler-restarted` failed in 8 of 10 runs and `worker-terminated` in 6, always with `busy` after 8 s.
  Beside 5 busy threads, all 5 runs passed.
- **Cause:** the fake encoder burns CPU time, up to 2 s here, while a request is held for 8 s of wall time. `scheduler-restarted` mostly failed in its
  first fetch, before any fault. A terminated worker keeps its claim until the hedge after 3 s, which leaves 5 s for the second encode.
- **Fix:** the test no longer runs beside the other clusters of its package. Its limits and workload are unchanged, so it still fails
  if other programs leave it under about a quarter of a core for each encode.
- **Cost:** it no longer overlaps with other tests.
