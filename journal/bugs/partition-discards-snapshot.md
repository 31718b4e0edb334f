# A partition made a lagging node copy the whole index again

- **Found by** an independent tester (a model): after a partition of 6 s, 13 to 17 MB of verified tables were deleted and copied again.
- **Causes:** a former voter took the silence of all peers for proof that none had the entries, deleted its tables and returned to Raft. And it awaited its source as if the link had 100 MB/s.
- **Wrong guess:** that fixing those two would do. The node then kept its tables, and still received 24.2 MB instead of 6.1. The new attempt opened a new checkpoint,
  and none of its tables matched, apparently because the flush had started a compaction.
- **Fix:** the node returns to Raft only if a majority answers without the entries. It awaits its source for as long as the copy has taken. The source keeps its checkpoint
  for that long too, between 10 and 60 s, and a new attempt reuses it. The same run now receives 6.5 MB.
- **Cost:** a purge can wait up to 60 s instead of 10 s for the checkpoint of a peer that has vanished.
- **Test:** `TestScenarioLaggingVoterKeepsItsTablesThroughAPartition`, and the planted bugs `partition-ends-snapshot`, `resume-assumes-fast-link` and `resume-opens-checkpoint`.
