# A purge left the bytes of a failed shard write on the disk

- **Found by** a tester (a model), with EIO in one `fdatasync`. `purge` exited with 0, and the file still held the segment. A short write on a full disk did the same.
- **Cause:** the bytes lay beyond the file's synced size, where no reclamation looks until the next start.
- **Fix:** the log truncates the file to its synced size after a failed write. If that fails too, it keeps the file's ID, and each purge repeats it and fails with its error.
  Deleting the file would lose the acknowledged shards before the write. A file that is already shorter is not extended, which would hide the loss.
- **Cost:** one truncation and one sync after a failed write.
- **Tests:** `TestShortWriteLeavesNoBytesAndKeepsEarlierRecords`, `TestErasureOfAFailedWriteFailsUntilItsFileIsAccessible`.
