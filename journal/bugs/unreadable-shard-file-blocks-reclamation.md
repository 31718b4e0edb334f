# One unreadable shard file made every purge hang

**Found by** an independent tester (a model) of the store.

**Symptom.** With EIO in one repaired file, a purge of another title never returned, and the status was healthy.

**Cause.** A round completed only if it could scan all its files.

**Fix.** If a scan fails, the node finds the file's live records in the index instead, and frees the rest without reading. If that fails
too, `purge` and the status name the cause.

**Rejected.** Skipping unreadable blocks: a transient error would hide a live record, which would then be erased.

**Cost.** One scan of the index for each round with such a file.

**Test.** TestUnreadableShardFileWithoutReferencesDoesNotBlockAPurge, TestReclaimExceptKeepsOnlyTheGivenRecords.
