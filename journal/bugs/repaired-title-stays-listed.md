# Repaired and deleted titles stayed in `damaged_titles`

- **Found by** a tester (a model) of the status page, on real processes.
- **Symptom:** a title stayed listed after `index` had reported it `ok`, if its earlier file was restored or another scheduler had listed it. So did one that was deleted and purged.
- **Cause:** only a pass at the listing scheduler removed an entry.
- **Fix:** a job reports each intact title to all schedulers. If it has only found a stored record, the damage of that same version stays, because it can be newer.
  A status looks up the listed titles in the source, and drops those that were deleted.
- **Cost:** one call to each scheduler for each intact title of an index job. A status waits up to 0.3 s for the source while titles are listed.
- **Tests:** `TestIntactIndexResultEndsTheListingOfOlderDamage`, `TestStatusListsNoDeletedTitleAsDamaged` and `TestARepairEndsTheListingOfATitleUnlessItKeepsItsVersion`.
