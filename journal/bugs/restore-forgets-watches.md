# After a restore, a purge by age deleted titles that had just been watched

- **Found by** an independent tester (a model), on real processes: a title that was played 6 s before `purge --unwatched-for 60s` answered 410.
- **Cause:** a restore undoes the watch times since its backup. The cutoff allowed only for the 30 minutes that a restart can lose. The retention policy shares it.
- **Fix:** each node saves the time at which it first sees an epoch, in `epoch-start.v1`. No title counts as unwatched for longer than the earliest of these times.
- **Rejected:** a field of the retention policy would be written after the epoch's entry, so a crash between the two would look like an upgrade, and the write would
  conflict with an operator's change. A time in the epoch's own log entry needs a new command and index format, and a clock in the replica.
- **Cost:** after a restore, or a move of most directories at once, neither purge by age frees anything for its whole period. An epoch that began before the upgrade has no start time, and protects nothing.
- **Test:** `TestRestoreCountsAsAWatchOfEveryTitle`.
