# Retention purged every title of a store of small records

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With digest-only originals, all 30 titles were purged to free a tenth of the used space.

**Cause.** Only whole blocks can be freed, and the records of titles that were played together share them. So each round saw the same
excess.

**Fix.** A listing gives each title's bytes on each node after pending drains and recodes. Retention counts no more than their sum, except
on a node at 97% outside a membership change. Reclamation also writes the records of a block again once less than half of it is referenced,
so the space does become free.

**Cost.** One consensus command for each rewritten record, at most 2,000 a second on a node, and one more round of 3 s for a purge that
causes any. Blocks of small records can stay half empty.

**Test.** TestRetentionPurgesNoMoreTitlesForRecordsThatShareBlocks, TestCompactionKeepsSmallObjectsThroughConcurrentReadsAndRestarts.
