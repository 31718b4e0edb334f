# A gateway accepted a token after its revocation or expiry

- **Found by** a tester (a model), in [the round's check](../round-check.md). The first case failed on real processes. The second was found by reading, after that.
- **After a pause:** requests that had queued at a paused gateway ran before the goroutine that reads `--revoked-tokens`. Eight of eight got their segment, 2.5 s after the
  revocation. It is a race, which the other runs' gateways won. The file was also read only 2 s after the previous read had ended, which left no slack for the documented 2 s.
- **Fix:** the file is read each second. A request whose token has `sub` or `jti` waits for the next read if the last began over 2 s ago. A hung file
  delays requests once, by 2 s, and then the earlier entries apply, as for an unreadable file. Refusing all tokens meanwhile would stop playback.
- **After a jump of the wall clock,** as at the end of a suspension: the cache of verified tokens converted `exp` to the monotonic clock, so an expired token lasted up to a minute longer.
  The cache now compares `exp` with the wall clock.
- **Tests:** `TestOutdatedRevocationsAreReadBeforeAnAnswer` and `TestCachedTokenExpiresByTheWallClock`.
