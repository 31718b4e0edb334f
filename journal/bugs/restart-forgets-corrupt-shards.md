# A restart forgot the corrupt shards that a scrub had found

**Found by:** an independent tester (a model) of suspected bugs.

**Symptom:** The restarted node was `healthy`, and without one other node 29 of 300 ready segments were unreadable.

**Cause:** Suspect keys were only in memory, while the scrub saved a cursor beyond them. An overflow of their set lost them
too, because the audit compared only sizes.

**Fix:** The [suspect files](deleted-shard-files-reported-healthy.md) are saved in `suspect-files.v1` at once, and before
the cursor. The audit of each start reads their shards. The set is emptied when no repair is outstanding.

**Cost:** One synced write for each change of the set; not measured.

**Test:** `TestOneCorruptShardGetsItsFileRepairedAlsoAfterARestart`.
