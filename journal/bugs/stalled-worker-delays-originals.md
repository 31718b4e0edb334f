# One of two workers without S3 made originals later and later

- **Found by** an independent tester (a model) of the core.
- **Symptom:** with eight viewers of originals, 17 of 138 and 9 of 144 requests waited over 3 s, and two got `busy`.
- **Cause:** a gateway forgot a slow call after 0.5 s, so the stalled worker kept half of the calls. Those exhausted the hedge credit, and
  their timeouts raised the mean latency, from which the next timeout follows.
- **Fix:** if another worker answers a call, and the first has answered none meanwhile, the time of that call is its latency for 30 s.
  The comparison with the other worker stays relative, so calls return if that one becomes as slow.
- **Result:** in three runs, none of 498 requests waited over 3 s. The longest took 2.6 s.
- **Cost:** a worker that loses its only call to a hedge can get no remuxes for 30 s. Not measured.
- **Test:** `TestRequestsAvoidAStalledWorkerUntilItAnswers`.
