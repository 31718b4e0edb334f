# A store of four nodes continued on two unmounted disks

- **Found by** a developer (a model), in seed 302 of the consensus simulation, which was then changed to avoid that schedule.
- **Symptom:** with two of four directories empty, the store kept committing. By reasoning, the remount then hides two shards of each later segment, of which only one may be missing.
  With the schedule put back, 600 random seeds passed, so a scripted one shows it.
- **Cause:** the store waited only if a majority was empty, which protects the index. With an even number of nodes, half is already more than f.
- **Fix:** it waits once more than f directories are empty. `purge --unreadable` continues as before. If only half were empty, no commit is missing, so the series and its URLs stay.
- **Rejected:** counting the lost nodes as empty. A store of three with one lost node could then not replace a disk.
- **Cost:** an operator who replaces half of the disks at once must run that command. A store of two nodes still replaces one disk by itself.
- **Tests:** `TestScenarioUnmountedHalfCommitsNothing`, and the planted bug `blank-half-continues`. The random faults include the schedule again.
- **Other seeds:** 4 of the next 2,200 schedules failed for faults of the simulated operator. It took a log replay for a completed removal (968), and ignored the advice in the errors
  of `store add` (1359, 1375, 1397). The code before these changes had 2 failures of the second kind in 1,200.
