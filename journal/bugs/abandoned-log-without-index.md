# Open: a node that missed a restore and lost its index spreads abandoned log entries

- **Found by** a developer (a model), in the consensus simulation: seed 2744, one of 3,200 schedules. It was not tried on real processes.
- **Symptom:** a recovering node, which had been removed, applied another entry 109 than the members.
- **Cause:** only the index records a node's history. Node 2 missed a restore, and lost its index but not its log, so no peer refused it. It copied a snapshot at
  index 108 of term 5. The restored store had reused that term, so `Storage.AlignUpdate` found the position in the abandoned log, and kept the entries
  after it as committed. Node 2 then served them to the recovering node, and would apply them itself.
- **Attempt, not kept:** a start discarded a compacted log whose index was lost. That passed seed 2744 and 600 other schedules. But a damaged index
  [is often found](../consensus-recovery.md) while another node rebuilds a lost disk. Two of three logs would then be lost, with the newest commits, which is
  likelier and worse than this bug. A term does not identify an entry across a restore, so a fix needs a record of the history in the log. That was not tried.
- **Test:** `TestAbandonedLogWithoutItsIndexIsNotApplied`, an expected failure.
