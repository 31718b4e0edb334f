# One wrong wall clock erased the results of finished jobs

- **Found by** a tester (a model), in [the round's check](../round-check.md), on real processes.
- **Symptom:** `GET /v1/jobs/{id}` answered 404 for a job that had finished seconds earlier, and its results were deleted.
- **Cause:** every gateway compared its own wall clock with the end time that another had recorded. A gateway that was over 30 days ahead erased all
  finished jobs within 2 s. The jobs that a gateway ended while it was behind were erased by the others.
- **Not chosen:** counting 30 days in one process, because regular restarts would keep the results, which hold names, for ever. Asking the store nodes
  for their clocks would still trust a wall clock.
- **Fix:** the registry holds each job's age. A gateway adds an hour to an entry that has not changed during an hour of its monotonic clock, so
  gateways never count the same time twice. The end time only orders the jobs, and exceeds every earlier one.
- **Cost:** one write of the registry each hour. Time without a gateway does not count, nor does the last partial hour of each process.
- **Tests:** `TestWallClocksOfOtherGatewaysNeitherEraseNorReorderJobs`. `TestStorageAndReadsDoNotGrowWithTheJobsEverStored` let 20 and 40 days pass without a
  gateway, which is the same as a jump of the clock. It now runs three gateways' aging for those days, and expects the same results.
