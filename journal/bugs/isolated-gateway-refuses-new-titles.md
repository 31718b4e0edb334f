# An isolated gateway blamed the source, and nginx did not fail over

- **Found by** an independent tester (a model) of clients.
- **Symptom:** 19 of 40 playlists got 503 "the source did not answer in time".
- **Cause:** isolation cancels a request's context, and the wait for the source reported that as its own timeout.
- **Fix:** `call.findCause` turns every retryable error of an isolated or cut-off gateway into that of isolation, and an unclassified error
  of a cancelled request into the cause of the cancellation.
- **Cost:** none expected; not measured.
- **Test:** `TestEveryRetryableErrorOfAnIsolatedGatewayNamesTheIsolation` in internal/gateway/httpapi.
