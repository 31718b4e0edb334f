# Status stayed healthy after a segment key was lost

- **Found by** a model that read the documents' limits.
- **Symptom:** after a start with `lost KEY_ID`, the titles under that key answered `wrong_key`, and status had no fault.
- **Cause:** the index does not hold key IDs, so only `verify`, which reads every segment, could tell a lost key from a rotated one.
- **Fix:** a complete `purge --segment-key` is recorded in the log of lost keys. A key that is declared lost without such a record is a fault
  of every gateway that starts afterwards, which names the command. A key that becomes the first one again loses its record.
- **Cost:** those gateways read the log once a second until the purge. Earlier releases recorded no purge, so a cluster with a `lost` line is
  `degraded` after the upgrade, until the command is repeated. The first fix exempted such keys, which hid a real loss, as a tester (a model) showed.
- **Test:** `TestLostSegmentKeyIsReportedAndPurged` in e2e, and `TestLostKeyIsReportedUnlessItsSegmentsWerePurged`.
