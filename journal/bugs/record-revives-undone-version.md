# A worker stored a record in a version that a restore had undone

**Found by** a model that ran `TestRunningGatewayServesARestoredStore` 30 times under load. One run failed.

**Symptom.** The repetition of a purge that the restore had undone led to other URLs than the first purge.

**Cause,** from the worker's log and by reading. The restore came between a commit and its confirmation, which stored the source's record again.
The second purge then found that version stored, and retired it too.

**Fix.** The confirmation stores no record without a manifest, and each record [names its epoch](probe-crosses-restore.md). The test then
passed 42 of 42 runs under load, which alone proves little at that rate.

**Cost.** None.

**Test.** `TestConfirmationRecordsNothingForAVersionThatARestoreHasUndone`.
