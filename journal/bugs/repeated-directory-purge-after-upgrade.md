# A repeated `purge DIRECTORY` exits with 1 if an earlier release made the first

**Open.** Found by an independent tester (a model) of operations.

**Symptom.** In 3 of 3 upgrades from 97a6821, the repetition that the changelog asks for said `the store has no segment of a title or directory`,
as for a mistyped name. With the titles' names it exits with 0.

**Cause,** from reading the code. `FindPurgedTitles` matches the directory against the IDs of retired versions, which 97a6821 did not keep. The reclamation still runs.

**No safe fix exists once the directory has left the source.** `RetireTitle` of 97a6821 deletes the record of the ID, and writes an empty tombstone under a
hash of the whole ID, from which no prefix can be tested. So the store cannot distinguish the directory from a mistyped name. Exiting with 0 whenever such
tombstones exist would report a mistyped takedown as complete. 97a6821 itself exits with 1 for the repetition (one run). The changelog describes the exit status.

**Test.** `TestRepeatedDirectoryPurgeSucceedsAfterAnUpgrade` is expected to fail. It opens a store that 97a6821 wrote.
