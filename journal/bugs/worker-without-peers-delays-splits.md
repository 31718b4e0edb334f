# A worker that cannot reach the others delays split segments (open)

- **Found by** an independent tester (a model) of the core.
- **Symptom:** with packets between one of four workers and the others dropped, 5 of 36 cold seeks took 3.1 to 4.1 s, all within 20 s of the fault. Status was `healthy`.
- **Cause:** a join waits 1.5 s for a part, which is then encoded again. The scheduler remembers nothing about the two workers.
- **Considered, not built:** a whole encode after the first timeout would be late too. A quarantine needs two faults, and a timeout does not show which worker is
  cut off.
- **Failed attempt:** with a timeout of 0.9 s, 4 of 6 runs of 24 seeks still had 2 to 6 late ones, of up to 4.3 s. Two runs with 1.5 s had 1 and 4.
- **Test:** `TestAJoinLeavesTimeToReplaceThePartOfAnUnreachableWorker` in internal/worker/parts, expected to fail.
