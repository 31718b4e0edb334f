# An indexed title was refused after a copy of the archive

- **Found by** three independent testers (models), in seven scripts.
- **Symptoms:** after a copy had changed the chunks' ETags, an indexed title answered `source_damaged` if a pass had started a new version, if it had a subtitle file, or if the copy included its manifest.
- **Cause:** digest records were stored and looked up under one version, although they describe a chunk. The refusal of a subtitle version's read was cached for all versions.
  The write-once record of a damaged pass could not be completed.
- **Fix:**
  - Before it refuses a changed ETag, a worker tries the records of the title's other versions, and saves a match. An entry opens only for the same element of a manifest, so nothing new is trusted.
  - After its probe or pass, a version copies the authentic entries of the others, because retention purges superseded versions first.
  - A subtitle version uses its parent's records. A refusal is cached for one set of records.
  - A pass gives its own record to each chunk that the stored group lacks.
- **Options:** accepting a changed ETag whose tag verifies would let chunks under one key be swapped. One shared pseudo-version for the records needs no copy, but it is a new format, retention would
  take it for unwatched, and stored data would still need the search. Copying whole records unread would let the entry of a replaced chunk occupy its successor's write-once key.
- **Limit:** a purge erases the records, as it must. A title that is purged after the copy needs `onboard --force`.
- **Cost:** one listing of the title in the store after each probe or pass of a GCM title, in the background. A task that meets a changed ETag without a record of its own waits for one listing. No format changes.
- **Tests:** `TestEveryVersionFindsTheDigestsOfAnother`, `TestRecordsOfAnotherVersionAcceptNoOtherChunk`, `TestNewVersionKeepsTheDigestsOfAPurgedPredecessor`, `TestPassCompletesTheRecordOfADamagedPass`.
