# Retention purged restored titles for the holes that a backup had filled

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After a restore from `tar` without `--sparse`, 7 of 10 titles were purged.

**Cause.** The former holes counted as used until the first scrub ended.

**Fix.** A round has each node reclaim the files that it has not scanned since its start. A listing gives each title's bytes on each node
after pending drains and recodes. Retention counts no more than their sum, except on a node at 97% outside a membership change.

**Cost.** The first round after a start reads all record headers, at 30,000 a second.

**Test.** TestRetentionPurgesNothingForHolesThatARestoreHasFilled.
