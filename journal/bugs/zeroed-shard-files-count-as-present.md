# Zeroed shard files counted as present

- **Found by** a tester (a model), in [the test of the buffer](../store-buffer-test.md).
- **Symptom:** a node whose shard files were zeroed at the same size became healthy, and `store wait` returned with the full fault tolerance.
- **Cause:** a start compares only the sizes of files.
- **Fix:** a start reads 8 blocks of each of the 32 files that were modified last, and of 32 more after each find. The log frees blocks as holes, so an allocated block of zeros, or a file
  without any other byte, makes the file suspect. The existing audit then reads its referenced shards before the node is healthy.
- **Not chosen:** reading every shard, which is the scrub, and takes hours. Suspecting each file that is newer than the audit record, which costs a scan of the index after every crash.
  A sample of every file, which is 40,000 reads for 10 TB.
- **Cost:** about 300 small reads for each start. A recent file whose shards were all purged, or a shard with a block of zeros, causes a needless scan of the index.
- **Left:** other bytes than zeros, zeros between the samples or in less than a whole block, and damage to an old file that keeps its modification time. Only a read of everything finds those.
- **Test:** `TestStartRepairsZeroedFilesBeforeTheNodeIsHealthy`.
