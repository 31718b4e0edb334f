# A small object that never committed survived a purge in the Raft log

- **Found by** an independent tester (a model), on real processes.
- **Cause:** an object of up to 256 bytes is part of its log entry. If the leader was cut off before the commit, the entry was replaced, but its bytes stayed in the log's files.
  Only the retirement of a title erased the log, and this title had no record to retire.
- **Fix:** a purge by name that finds nothing to retire erases the logs anyway. It still exits with 1 for an unknown name, which may be a typing error.
- **Rejected:** retiring a placeholder version. Its tombstone would make a repeated purge of a mistyped name exit with 0.
- **Cost:** such a purge compacts the logs like any other, so a node that is down then needs a snapshot.
- **Test:** `TestPurgeErasesAValueThatNeverCommitted`.
