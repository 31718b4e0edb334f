# The failover test had lost its second playing viewer

- **Found by** a model that read the history of the tests.
- **Cause:** the test ran beside others. The fake encoder burns CPU time, so on a busy machine two viewers did not fit on its one slot, and
  42b9cce removed one. Refusing the second viewer was then correct.
- **Fix:** the earlier workload is back, unchanged, as a test that runs alone. It passed 2 of 2 runs that shared three cores. The variants
  with one viewer stay, because they hold at any speed.
- **Cost:** 40 s of CI.
- **Test:** `TestTimingPromisesHoldUnderFaults/two-playing-sessions` in e2e.
