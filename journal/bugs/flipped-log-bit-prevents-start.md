# One flipped bit in the Raft log stopped a node at every start

**Found by:** an independent tester (a model) of the store.

**Symptom:** Exit status 1 with `database is damaged`, at 5 of 5 starts of one node of three.

**Cause:** Only damage that opening the log found led to a quarantine. `alignLog` reads the entry at the index's applied
position afterwards.

**Fix:** `alignLog` discards a damaged log and aligns the new one, at a start and in `Repair`.

**Cost:** None.

**Test:** `TestDamagedEntryAtTheAppliedPositionDoesNotPreventStart`.
