# A node that missed a restore and lost its index spread abandoned log entries

- **Found by** a developer (a model), in the consensus simulation: seed 2744, one of 3,200 schedules. It was not tried on real processes.
- **Symptom:** a recovering node, which had been removed, applied another entry 109 than the members.
- **Cause:** only the index records a node's history. Node 2 missed a restore, and lost its index but not its log, so no peer refused it. It copied a snapshot at
  index 108 of term 5. The restored store had reused that term, so `Storage.AlignUpdate` found the position in the abandoned log, and kept the entries
  after it as committed. Node 2 then served them to the recovering node, and would apply them itself.
- **Attempt, not kept:** a start discarded a compacted log whose index was lost. That passed seed 2744 and 600 other schedules. But a damaged index
  [is often found](../consensus-recovery.md) while another node rebuilds a lost disk. Two of three logs would then be lost, with the newest commits, which is
  likelier and worse than this bug. A term does not identify an entry across a restore, so a fix needs a record of the history in the log.
- **Fix:** each write of the log carries the index's applied position, and the list of its history's spans when that has changed. An idle node writes it within 250 ms. A node compares
  peers with the longer of the two histories. The last span alone would not do: the node that is ahead must judge a peer at any earlier index.
- **Second fix:** a node whose log had undone entries beyond its recorded history was still compared only up to the backup. A scripted schedule, which stalls that node's index,
  made it apply a second entry 14 after a snapshot. A restored store now skips 1 to 16 million terms at random, so no undone entry has the term of a restored one, and the snapshot
  deletes that log. It costs about 3 bytes for each log entry after a restore, and a large `term` metric. See `TestScenarioAbandonedLogWithoutItsHistoryIsNotApplied` and the planted bug `restore-reuses-terms`.
- **Left, by reasoning:** before its snapshot, such a node can pass its entries to a recovering one that has none of the restored history. That one is then refused, and asks for an empty directory.
- **Test:** `TestScenarioAbandonedLogWithoutItsIndexIsNotApplied`. It replaces seed 2744, whose schedule any change of the protocol alters. With the planted bug `log-without-history` it reports that the node kept its log after a snapshot.
  It no longer waits for a read of those entries, which [another rule](newest-commits-after-quorum-loss.md) now prevents too.
