# After a restore, `verify` and status passed segments under a lost key

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** after a rotation of the segment key and a restore of an earlier backup, segments answered 422. Both checks exited with 0 until a node restarted.
- **Cause:** nodes recorded lost keys only at their start, and the restore had undone that record.
- **Fix:** in each new epoch of the store, gateways and workers record a lost key again if the log has fewer declarations of its loss than before.
- **Rejected:** repeating the whole record of the start. An old node would override a newer one that has found the key again.
- **Cost:** one more read of that log for each node and epoch.
- **Test:** `TestLostKeyIsReportedUnlessItsSegmentsWerePurged`, and `TestSecondLossOfAKeyIsRecordedAgainAfterARestore` for a gap that another tester (a model) found.
