# At 75% load, a viewer was never admitted

- **Found by** an independent tester (a model) of promises.
- **Symptom:** on 4 workers, with 1 s encodes and 4 s GOPs, the sixth viewer waited until the test ended, under `overloaded`.
- **Cause:** once a title had pre-roll, `canServeAll` added the error of three sessions, up to half of the load. The waiting session
  then renewed the overload, which admits only 62% there.
- **Fix:** there is no allowance while all sessions need at most 92% and the must work is no burst overload. During an overload the
  reserves must fit too, and the queue must not lag.
- **Failed attempts:** admitting whatever is within 92% ignored the pre-roll of seeks, and took the seek p99 of
  `TestSeeksStayFastWhenOnlyPrerollExceedsTheCapacity` to 3.1 s. Requiring a queue without lag outside an overload too left a fifth
  of the waiting time at 85% load.
- **Cost:** a small cluster is fuller when an overload starts. Simulated on 3 workers and 2 schedulers, 20 traces each, at 150% load:

  | Workload | Rebuffering before | After | Played load before | After |
  |---|---|---|---|---|
  | `arrivals`, GOPs of 2 and 4 s | 0.04% | 0.07% | 0.50 | 0.54 |
  | `arrivals`, `--hardware ffmpeg` | 0.52% | 0.60% | 0.56 | 0.61 |
  | `linear-arrivals`, `--hardware ffmpeg` | 0% | **1.8%**, and 9.7% at worst | 0.52 | 0.76 |

  In the last row one session is about a third of the capacity, its title's cost is unknown at its admission, and nobody leaves.
  [A later fix](costly-title-overloads-small-cluster.md) removes that cost.
- **Test:** `TestNobodyWaitsBelowCapacityOnASmallClusterWithPreroll` in internal/bench/policy.
