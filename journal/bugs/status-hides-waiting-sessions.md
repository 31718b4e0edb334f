# Status was healthy while a saturated gateway made thousands of sessions wait

- **Found by** an independent tester (a model) of heavy load.
- **Symptom:** `waiting_session_count` was 0 and health `healthy` during 25,000 deferred starts.
- **Cause:** status counted only the schedulers' queues.
- **Fix:** each gateway estimates the sessions whose retry is pending, and reports them with its audience. They add to the count, and give
  an `overloaded` fault that names the gateway.
- **Cost:** 512 KiB on each gateway, which it scans once a second; not measured.
- **Test:** `TestRefusedSessionsCountAsWaitingUntilTheirRetryIsOverdue` and `TestStatusCountsTheSessionsThatWaitForAGatewayOnce`.
