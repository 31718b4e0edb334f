# A pause of a store node counted as a clock step

- **Found by** an independent tester (a model), on real processes. After a pause of one node for 40 s, `purge --unwatched-for 15s` omitted a title that had been unwatched for 25 s.
- **Cause:** the resumed node took the median of its peers' states from before the pause. It recorded a step back and a step forward, which lengthened every period that included them.
- **Fix:** `watchclock.go`. For 3 s after a gap of 1 s between two readings, the monotonic clock replaces a reading that would be a step.
- **Rejected:** adding its age to each peer's time. States that were queued in the socket during the pause would look new.
- **Cost:** a real step during a pause is recorded 3 s later.
- **Test:** `TestPauseIsNoClockStep`.
