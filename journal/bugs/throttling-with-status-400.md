# Throttling with status 400 failed reads at once

- **Found by** an independent tester (a model), from the code. Shown on a mock.
- **Cause:** only statuses 429 and 503 counted as throttling. `ThrottlingException` was neither retried nor charged to the budget, and caused a further request for the bucket's region.
- **Fix:** the error codes of throttling count too, whatever their status.
- **Limit:** the response to HEAD has no code, so such a look-up costs two further requests before it counts as throttled.
- **Tests:** `TestThrottlingWithStatus400IsRetried`.
