# Records from before a restore were appended to the restored store

- **Found by** a model's reading of the code, after [the gap in a job's checkpoints](job-gap-after-restore.md). Each was shown by a test, not on real processes.
- **Symptom:** a publish waits while the store is down. So a record whose index or evidence came from the undone history could commit after the restore.
  - A marker, a mount record, a sidecar record or a key record followed a gap. It stayed hidden, and counted once the gap was filled.
  - A difference from undone segments, or a defect of an undone probe, superseded a version of the restored store.
  - A job's request was stored without its registration, so no other gateway would list or continue it.
- **Cause:** these publishes had no `storeclient.Content.Epoch`.
- **Fix:** each carries the epoch from before the read on which it rests, and that read is repeated after `ErrEpochEnded`.
  A gateway's view can predate a restore even in the new epoch, so a record whose index comes from the view first reads its predecessor.
- **Same mistake:** a job that had been supervised for over a minute was erased after one read that missed its record. That now takes a minute of misses.
- **Cost:** one more read for each such record after the first of its track.
- **Tests:** `TestRestoreLeavesNoGapIn...` in internal/gateway/sourcestate, `TestRecordThatIsPublishedAcrossARestoreLeavesNoGap`,
  `TestDifferenceFromSegmentsThatARestoreUndoesSupersedesNothing`, `TestDefectOfAProbeThatARestoreUndoesSupersedesNothing`,
  `TestJobThatIsSubmittedAcrossARestoreIsRegistered` and `TestBriefLossOfARecordErasesNoOldJob`.
