# `warm` or `explain` crashed every scheduler

- **Found by** an independent tester (a model) of promises.
- **Symptom:** with two viewers of one queued segment, `/v1/explain`, which `warm` polls, ended a scheduler with a nil dereference in
  `cursor.computeEntry`. Its titles moved to the other scheduler, which crashed too.
- **Cause:** cursors advance only at the head of their queue, so one could point at a must segment that had become ready and had no
  pending state. `countSegmentsBefore` started at that index.
- **Fix:** it starts at the first missing index. A `recover` in the inspection calls was rejected, because it hides a broken state.
- **Cost:** none expected; not measured.
- **Test:** `FuzzDispatcherCalls` in internal/scheduler/dispatch builds every report after random inputs.
