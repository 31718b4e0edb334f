# After a restart of `up`, viewers at 5% load waited 7 to 9 s

- **Found by** an independent tester (a model).
- **Symptom:** viewers who retried through the restart waited under "add workers". With five fake viewers, it showed in 10 of 10 restarts.
- **Causes:** a scheduler without a worker yet reported the first sessions as waiting. The gateway passed that state to the next
  scheduler that answered, which took it for a restart during an overload, and admitted nobody for 6 s. Less often, a scheduler that had
  timed no encode charged 0.65 slots for each session as soon as another had charged anything.
- **Fix:** until its first slot, a scheduler reports no session as waiting, and counts no overload. It charges the initial estimate only
  once the others have charged 15% of the capacity. In 15 restarts on 1 or 2 slots, the longest wait was 1.7 s from the gateway's first answer.
- **Cost:** before the first worker, a request is held for its 8 s instead of being refused as `waiting` after 1.5 s.
- **Tests:** `TestAStartBeforeTheWorkersIsNoOverload` and `TestTheInitialEstimateIsChargedOnlyBesideALoadedScheduler` in internal/scheduler/dispatch.
