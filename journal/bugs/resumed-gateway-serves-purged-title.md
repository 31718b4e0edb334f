# A resumed gateway served a title that was purged over 45 s ago

- **Found by** an independent tester (a model) of clients.
- **Symptom:** requests that had queued during a 50 s pause got 200. So did one just after a partition healed.
- **Cause:** the cut-off was a flag that a goroutine stored every 100 ms, and the first heartbeat cleared it before the purge's event had
  arrived.
- **Fix:** each request compares the clock with the last confirmed contact. A contact is confirmed by 8 further checks in which the watch is
  current.
- **Cost:** one clock read for each cached segment (not measured), and 0.9 s more of `busy` after a pause or partition of over 45 s.
- **Test:** `TestCacheIsWithheldAfterALongPauseUntilTheEventsAreCurrent` in internal/gateway/storeview.
