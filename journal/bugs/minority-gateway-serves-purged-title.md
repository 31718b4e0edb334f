# A gateway that was cut off with one store node served a purged title indefinitely

- **Found by** an independent tester (a model) of clients.
- **Symptom:** 240 s after a purge it still answered 200, and passed `/readyz`.
- **Cause:** any member's heartbeat counted as contact with the store, even that of a minority, which never learns of a purge.
- **Fix:** contact needs a node that can commit, or a majority of the members, and a watch stream that has reported every title. Requiring a
  leader was rejected: a majority without one must keep serving reads.
- **Cost:** while most store nodes are down, a gateway serves its cache for 45 s instead of indefinitely.
- **Test:** `TestGatewayWithoutAStoreMajorityIsIsolatedUnlessSchedulersConfirmTheOutage` and
  `TestWatcherIsCurrentOnlyOnceANewStreamHasReportedEveryTitle`.
