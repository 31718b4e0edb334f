# A purge left bytes of a shard with a damaged header

**Found by** an independent tester (a model) of the store, by reading.

**Symptom.** In a test of the shard log, such a record kept the bytes that shared a block with a live record.

**Cause.** Partial blocks were zeroed only for records that the scan had recognized.

**Fix.** All nonzero bytes that the scan skips are zeroed too. No read can return them.

**Cost.** None measured.

**Test.** TestReclaimErasesARecordWithADamagedHeader.
