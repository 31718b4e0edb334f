# A wrong wall clock made a purge by age delete titles that had just been watched

- **Found by** an independent tester (a model), on real processes. With one node 60 days behind, `purge --unwatched-for 720h` deleted 5 and 6 of 40 titles of the last 20 s. After a step of all clocks
  by 60 days, it deleted 3 of 3.
- **Cause:** a node committed its own wall clock as the watch time, and the cutoff was the wall clock less the period.
- **Fix:** `watchclock.go`. A node uses the median of the reachable members' clocks if its own differs by over 3 s. It compares that clock with the monotonic one, and saves its steps in
  `clock-steps.v1`. The cutoff is the lowest reading that any node's clock can have shown within the period. Both variants now delete nothing.
- **Rejected:** a replicated clock that only adds monotonic durations. It cannot count the time in which all nodes are down, so a store that runs now and then would purge nothing, and the listed times would drift.
- **Cost:** a forward step of most clocks, or a suspension of the machine, lengthens each period that includes it by that step.
- **Left:** a step of most clocks while all nodes are down looks like downtime. A title that was watched while most clocks were ahead stays until that date.
- **Tests:** `TestWrongClockOfOneNodeChangesNoWatchTime`, `TestStepOfAllClocksIsNoUnwatchedTime`.
