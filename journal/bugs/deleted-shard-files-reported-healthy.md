# A node whose shard files were gone reported `healthy`

**Found by:** an independent tester (a model) of the store.

**Symptom:** After the files of one running node were deleted, `store wait` succeeded. The loss of one more node destroyed 49
to 51 of 60 segments.

**Cause:** A failed read reported only its own key, and the audit trusted the cached file sizes.

**Fix:** A node compares its files with their synced sizes every 2 s, and before each append. A deleted, truncated or
inaccessible file becomes suspect, and so does the file of any shard that fails a read. An audit then reads every referenced
shard of the suspect files, and the node is `repairing` until they are restored.

**Cost:** One `fstat` for each batch of writes; the periodic check is held to 1% of the time. The first damage in a file
costs a scan of the index and a read of that file. Not measured.

**Test:** `TestRunningNodeRestoresDeletedAndTruncatedFilesWithoutARead`.
