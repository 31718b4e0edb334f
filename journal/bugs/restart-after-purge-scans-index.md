# A restart just after a purge scanned the whole index

- **Found by** an independent tester (a model), in 8 of 18 restarts.
- **Cause:** the erasure compacted the log past the position of the audit record, which is saved only every 2 s, so the start could not replay the commits since.
- **Fix:** the erasure saves the record first. While a repair is due, no record can be saved, and the scan remains.
- **Cost:** one small synced file for each erasure.
- **Test:** `TestStartScansTheIndexOnlyWithoutEvidence/restart_just_after_a_purge`.
