# After the removal of a dead node, `purge --unwatched-for` deleted titles that had just been watched

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** `--unwatched-for 30s` purged titles that had been watched 11 s earlier.

**Cause.** The margin for uncommitted watch times covered members that were down or had restarted, but not a former member.

**Fix.** A node reports the time since its start or the latest removal, whichever is shorter.

**Cost.** For one period after a removal, a title must be unwatched for 30 minutes longer.

**Test.** TestRemovalOfADeadNodeMakesRecentWatchTimesUncertain.
