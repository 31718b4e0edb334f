# Many stalled titles delay the others (partly open)

- **Found by** a developer (a model), with the chaos scenario `hung-source`.
- **Symptom:** with 24 requests for six titles of a hung disk, on three workers of one slot, the first segments of healthy titles took up to 5.9 to 9.2 s
  in 4 of 4 runs. A tester (a model) kept six paused viewers on hung S3 titles: 9 to 19 of 30 healthy seeks were late, some by over 25 s.
- **Causes:**
  1. Released claims of stalled titles returned as overdue work, ahead of all healthy work, and each held a slot for 1 to 3 s.
  2. Hung reads held all the memory for slices in progress, so the reads of healthy titles waited for their timeouts. Four keys, one after
     another, could exhaust any `fairshare.Semaphore` of 32 permits.
- **Fix:** workers report stalled claims, whose segments then rank as look-ahead work and can be preempted. Must work evicts a stalled job that still has a slot.
  A slice that gets no memory within 0.3 s is scanned instead of cached. The last quarter of each semaphore is for keys that hold nothing.
- **Failed attempts:** a `minEvictionTime` of 1 s shortened a delay only from 8 s to 6 s. With only cause 1 fixed, 1 of 3 runs still had waits of 25 s.
- **Result,** one run of 30 seeks each, on a shared machine: with six paused viewers the longest took 1.5 s. With 6 playing viewers, one was late (3.3 s),
  and with 15, three (up to 7.1 s). All four began within 6 s of those viewers' arrival. No later one took over 2.1 s.
- **Open:** the first claim for each must segment of a hung title still holds a slot for 1 s, which admission does not count.
  A shorter time would also demote ordinary reads of 64 MiB chunks, and was not tried. `TestManyStalledTitlesDelayNoOtherTitle` is expected to fail.
- **Cost:** on a full cluster, a segment whose source has recovered can wait for half the duration of its stall. A scanned slice is read again
  for the ranges that a job needs. Neither was measured.
- **Tests:** `TestAStalledSegmentRanksBehindNewMustWork`, `TestMustWorkPreemptsTheNextClaimOfAStalledSegment`, `TestMustWorkEvictsAStalledJobThatStillHoldsItsSlot`,
  `TestHungReadsThatHoldAllMemoryDelayNoOtherTitle`, `TestKeysThatNeverReleaseLeaveCapacityToOthers`.
