# A job that ran through a restore left a gap in its checkpoints

- **Found by** a tester (a model), in [the round's check](../round-check.md), on real processes: in one of the first five runs that reached a restore.
- **Symptom:** a job was `finished` with two results. After a restart of the gateways it was `running` with none.
- **Cause:** the restore removed the checkpoints after the backup, while the gateway kept running the job and wrote the next one at its old index.
  Readers find the last checkpoint by a binary search, which assumes no gap, so they could end on either side of it. Pages and the registry had the same fault.
  The cause was inferred from the record and the code, and then reproduced in a test.
- **Not chosen:** a read of the previous record before each write. It costs a request, and does not notice that another run has written that record.
- **Fix:** a write carries the store client's epoch from before the read that it depends on, as a worker's does. If every node has
  reconnected since, it fails as a conflict, and the gateway reads the job again.
- **Cost:** a job pauses for about 10 s once all store nodes have restarted, as after the loss of its gateway.
- **Test:** `TestRunThatOutlastsARestoreLeavesNoGapInItsCheckpoints`.
