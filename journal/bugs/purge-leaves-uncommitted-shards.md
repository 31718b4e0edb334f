# `purge` returned while uncommitted shards of the title remained

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After worker crashes and a move to the cold tier, 4 to 6 shards of the purged title were still readable.

**Cause.** Only files with a removed entry's shard, or with over 2% of uncommitted bytes, were scanned.

**Fix.** A purge scans every file that has grown since its last scan in this process, and waits for the shards of moved objects too. Every
shard that a new placement drops is queued. A node also refuses late shards of the last 100,000 versions that were purged since its start.

The case then passed 10 of 10 runs.

**Cost.** A purge takes up to one more round of 3 s. The first after a node's start reads all its record headers, at 30,000 a second.

**Test.** TestPurgeErasesUncommittedShardsAlsoAfterARestart, TestPurgeLeavesNoBytesBetweenLiveShards.
