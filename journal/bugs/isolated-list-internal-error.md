# An isolated gateway answered title lists with 500

- **Found by** an independent tester (a model) of clients.
- **Symptom:** about half of the lists got `internal`.
- **Cause:** the catalog returned the bare error of a cancelled context, also after the 8 s timeout or a drain.
- **Fix:** `call.findCause` turns every retryable error of an isolated or cut-off gateway into that of isolation, and an unclassified error
  of a cancelled request into the cause of the cancellation.
- **Cost:** none expected; not measured.
- **Test:** `TestEveryRetryableErrorOfAnIsolatedGatewayNamesTheIsolation` and `TestListThatTimesOutIsBusy` in internal/gateway/httpapi.
