# The failure of one of two workers cancelled the other's remux

- **Found by** an independent tester (a model) of the core.
- **Symptom:** with 350 ms of S3 latency, and 403 for one of two workers, 1 to 3 of 30 seeks in originals got 502.
- **Cause:** the first attempt found no further worker, because its hedge had taken the last. Its failure ended `hedge.Run`.
- **Fix:** it waits for its hedges, unless three workers have failed. One rerun had no error.
- **Cost:** if that hedge hangs, the viewer gets `busy` at the request's timeout instead of the first worker's error.
- **Test:** `TestFailureOfTheFirstWorkerCancelsNoHedge`. Without the wait it failed in 10 of 10 runs.
