# A hit in nginx's cache skipped a check and a record

- **Found by** an independent tester (a model).
- **Symptoms:** nginx served the plaintext of a title that had been encrypted since. `purge --unwatched-for` deleted a superseded version that played from its cache.
- **Cause:** the authorization repeated only some steps of a response. The check of sealing and the record of use were in `writeObject` and `getSegment`.
- **Fix:** both paths end in `approveDelivery`. The other steps of a response are the token, the title's presence and the purge, which the authorization had, and
  the limits of capacity, which a hit does not use. The plaintext stays on nginx's disk until it expires or a takedown removes it.
- **Tests:** `TestProxyMayNotServeThePlaintextOfATitleThatWasEncrypted`, `TestCacheHitKeepsASupersededVersionWatched`.
