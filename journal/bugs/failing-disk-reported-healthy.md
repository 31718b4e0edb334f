# A node whose disk failed or stalled every write stayed `healthy`

**Found by:** an independent tester (a model) of the store.

**Symptom:** `status --check` and `store wait` exited with 0, and stopping one other node stopped all publishes.

**Cause:** A failed write was forgotten after 2 s, and nothing measured an operation that never returned.

**Fix:** A node reports a disk fault from a failed write until a probe has written and read a record through each queue, and
while a shard read, a shard write or a log write is over 5 s old. A failed read starts a probe too. The node is then
`repairing`, and the advice names the disk. A new member state was rejected, because the API enumerates them.

**Cost:** A mutex for each read and batch, and up to 64 KiB of probes every 2 s during a fault; not measured.

**Tests:** `TestNodeIsUnhealthyUntilItsDiskAcceptsWritesAgain`, `TestNodeWhoseReadsHangIsUnhealthyAndAvoided`.
