# A repeated `purge DIRECTORY` exited with 1

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The repetition got the error of a mistyped name.

**Cause.** A tombstone held only the hash of its title.

**Fix.** Its value is now the title ID, which earlier releases ignore. The name of a purged title is also tried as a directory. Tombstones
of earlier releases have no ID.

**Cost.** The ID's bytes for each purged version, and a second scan of the titles for a directory.

**Test.** TestPurgeTakesADirectoryAndRejectsAMistypedName.
