# Played chunks got no digest record

- **Found by** two independent testers (models).
- **Symptoms:** a title that had played whole answered `source_damaged` after a copy of the archive, ready digest-only segments included.
- **Cause:** an offer was declined during a probe and beyond 16 concurrent saves, and was left to the next read of the chunk. The plaintext cache hides that read. One flag for all versions also
  kept a failed save, or one for a purged version, from being repeated.
- **Fix:** each open title has a ledger of the chunks that the worker has read, and of the versions that have their records. A new chunk and the end of every task start a save of what the task's version lacks.
  Saves wait for a permit instead of being dropped. A failed probe still stores nothing.
- **Cost:** a worker keeps the digests of a chunk, 256 kB for each GiB, until they are saved or the title leaves its cache.
- **Tests:** `TestChunksInThePlaintextCacheGetTheirRecords`.
