# After 45 s of isolation, nginx sent sessions back to the isolated gateway

- **Found by** an independent tester (a model) of clients.
- **Symptom:** up to 125 of 200 requests got 503, cached segments included, beside a healthy gateway.
- **Cause:** once its cache had expired, the gateway answered with another error than that of isolation, which nginx passed on.
- **Fix:** `call.findCause` turns every retryable error of an isolated or cut-off gateway into that of isolation, and an unclassified error
  of a cancelled request into the cause of the cancellation.
- **Cost:** none expected; not measured.
- **Test:** `TestGatewayWhoseCacheHasExpiredIsIsolated` in internal/gateway/httpapi.
