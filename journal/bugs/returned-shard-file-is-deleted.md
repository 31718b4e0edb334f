# A shard file that had been absent was deleted with its live shards

**Found by** an independent tester (a model) of the store.

**Symptom.** With the shards directory absent during one purge, the next purge deleted the returned files, and 10 of 10 segments of another
title.

**Cause.** Reclamation forgot a missing file. Its extent then had 0 bytes, in which the next scan found no live record.

**Fix.** A missing file keeps its state, and a file that the log does not know is scanned at its real size. A file that is shorter than its
extent is not scanned: the index decides what it keeps.

**Cost.** The state of a deleted file stays in memory until the node restarts.

**Test.** TestFileThatWasAbsentKeepsItsLiveRecordsAndLosesTheOthers, TestIncompleteFileIsNotReclaimedByAScan.
