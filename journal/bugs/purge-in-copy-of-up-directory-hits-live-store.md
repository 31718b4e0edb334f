# `purge --data-dir COPY` deleted the title in the live store

**Found by:** an independent tester (a model) of the store's fixes.

**Symptom:** The command exited with 0, and the live store answered 410.

**Cause:** The copy held the `cluster.json` of the running `up`.

**Fix:** Commands use that file only while an `up` holds the lock of its directory.

**Cost:** A second `up` on one directory fails after 1 s instead of at once.

**Test:** `TestCopyOfARunningDataDirectoryHasNoCluster`.
