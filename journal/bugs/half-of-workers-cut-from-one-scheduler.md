# A scheduler that reached half of the workers refused newcomers

- **Found by** an independent tester (a model) of promises.
- **Symptom:** at 68% load, newcomers with that scheduler's titles waited for the whole fault, and the status advised adding workers.
- **Cause:** a ledger compares the charges of all schedulers with the slots that its own reaches. Gateways moved titles only below half of the slots.
- **Fix:** they also move them once a scheduler has reached under 98% of another's slots for 1 s, unless the two reach mostly
  different workers. The count now includes workers that take no claims, so a quarantine moves nothing. The status names the scheduler.
- **Rejected:** relaying the slot count, which changes the format of a balance, and leaves the titles confined to fewer workers.
- **Cost:** the other schedulers have all titles during the fault. For 30 s, `must_load` can still be too high.
- **Open:** if each scheduler loses different workers, each still takes its own slots for the capacity.
  `TestSchedulersThatEachReachOtherWorkersAdmitEverybodyBelowCapacity` is an expected failure. No fix was tried.
- **Tests:** `TestDemandLeavesAnImpairedSchedulerWithItsAgeAndReturns` and `TestASchedulerYieldsToOneThatReachesItsWorkersAndMore` in internal/scheduler/schedulerclient.
