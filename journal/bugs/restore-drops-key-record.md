# After a restore, a node without the segment key in use started

Found by an independent tester (a model) of the operator's tools. It answered 422 `wrong_key` for ready segments, instead of exiting.

**Cause.** A worker recorded its key only at its start, and the restore had undone that record.

**Fix.** `RecordKeys` repeats the records of the active key and of the used identities within 0.1 s of each new [epoch of the
store](worker-stale-manifest-after-restore.md).

**Rejected.** Repeating the whole check: a running worker would exit at the restart of a store node, if another had promoted a key
too early.

**Cost.** A few store reads for each worker after a lost connection.

**Test.** `TestActiveKeyIsRecordedAgainAfterARestore`.
