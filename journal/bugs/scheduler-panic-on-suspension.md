# A loss of workers crashed a scheduler

- **Found by** an independent tester (a model) of promises.
- **Symptom:** 6 s after 3 of 4 workers were killed, the scheduler that had only waiting sessions exited with an index out of range.
- **Cause:** all schedulers suspend sessions on the sums of the cluster. `suspendAbove` took the latest admitted session of the largest
  client, but that heap also holds clients whose sessions all wait.
- **Fix:** the loop ends when no client has an admitted session. That covers the call from `MeasureThroughput` too.
- **Cost:** none expected; not measured.
- **Test:** `TestASchedulerWithoutAdmittedSessionsSuspendsNothing` in internal/scheduler/ledger.
