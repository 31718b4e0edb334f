# `warm` said `ok` for a title with a destroyed segment

- **Found by** a tester (a model) of jobs.
- **Symptom:** exit status 0, while the segment answered `busy`, or `wrong_key` after the loss of its key.
- **Cause:** the job counted the store's events of ready segments. An entry outlives its shards and its key.
- **Fix:** after its encodes, the job reads each segment that was stored before it began, from the store and past the caches. A segment that it encodes has its commit as evidence.
- **Not chosen:** an audit of the shards' presence, which sees neither damaged bytes nor a lost key.
- **Cost:** a repeated `warm` reads its range once, two segments at a time for each title, from the cold tier too. It used to read nothing.
- **Tests:** `TestWarmJobFailsATitleWithADestroyedSegment`, `TestWarmJobWaitsForAStoredSegmentThatIsUnavailable`.
