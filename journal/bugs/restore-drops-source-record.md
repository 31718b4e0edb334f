# After a restore, an in-place edit mixed two videos in one version

Found by an independent tester (a model) of the operator's tools. Segment 2 had the old picture and segment 7 the new one.

**Cause.** The guard trusted its acceptance of a file for 5 minutes, so it did not write the undone record again. The edited file
then became the first copy, without a comparison.

**Fix.** An acceptance lasts for one [epoch of the store](worker-stale-manifest-after-restore.md), and is checked after each
publish too.

**Cost.** 32 reads of 4 KiB for each plain title in use after a lost store connection, instead of every 5 minutes.

**Test.** `TestEditAfterARestoreSupersedes`.
