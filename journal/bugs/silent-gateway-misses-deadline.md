# A silent gateway made viewers late, except for the chaos client

- **Found by** a model that read the journal's limits.
- **Symptom:** while a gateway was paused or its packets were dropped, nginx waited 9 s for it, `load` 2 s, and the player 10 s.
- **Cause:** each timeout had to exceed the longest hold or queue of a healthy gateway.
- **Fix:** in deploy/nginx.conf, a subrequest with a timeout of 1 s precedes every request, and the gateway ends an authorization after 0.5 s.
  If that marks all gateways as failed, requests go to a second upstream that marks none. `load` leaves a gateway after 0.6 s, unless it has
  no other or the previous answer was slow too. The player restates its demand every 0.5 s in a stall, and repeats a request without a response
  once its segment is ready.
- **Failed attempt:** the player first repeated it by restarting hls.js, which then chooses a rendition with whatever buffer is left. In one
  run of `TestBrowserPlaysTheDemo` it went to 360p; that cause comes from reading hls.js. It now replaces the request within the loader.
- **Second fix,** for a request that nginx had already passed on, which waited for up to 91 s. nginx does not restart its read timer within response
  headers, so the gateway answers a held request every 0.5 s with an internal redirect, and nginx has a timeout of 1.3 s. The handler runs once through
  all these polls, so originals, probes and `Server-Timing` are covered. That replaces the subrequest, except for a segment's authorization.
  In ten runs with 16 held requests, none took over 3 s. A first version set `Cache-Control` on the redirects, which nginx adds to the response.
- **Regressions,** found by a tester (a model). At SIGTERM of the only gateway, the next poll found no listener and answered 502. The listener now stays open
  for polls, and new requests lose their connection (`TestDrainingGatewaysFinishTheRequestsOfNginx`). And the last poll could be nginx's periodic retry
  of a silent gateway, which took 96 s. The subrequest precedes that poll again. That has no test, because it depends on the phase of nginx's clock.
- **Third fix.** nginx allows 10 internal redirects, so a request that had been held for 4 s had the long timeout again. A subrequest has its own 10, so each poll now
  follows one that waits for the response. At 0.5 s each they would reach 44 s, so from 6 s on they last 1.3 s, with a timeout of 2.1 s, and reach the longest hold of 90 s.
  Of 8 requests whose gateway was paused after 75 s, the 5 on that gateway ended 1.9 s later (one run). Each exchange keeps a buffer of 1 KiB and its request until the end.
  A redirect of the client would also reset the count, but not every client follows one. A first version abandoned the handler when a wait was cancelled, so a drain answered 502.
- **Limit:** beyond 2,000 polls a second, a request gets the long timeout.
- **Cost:** two more exchanges a second for a held request. A cold segment with an encode wait of 1.74 s took 1.75 s. A gateway that is 0.8 s behind loses its sessions
  for 2 s. After 1.3 s of silence within a body, nginx aborts the transfer, and the client must repeat it.
- **Test:** `silent-gateway` and `held-requests` of `TestTimingPromisesHoldUnderFaults` in e2e, package longpoll, `TestAuthorizationWithFailoverNeverOutlastsItsTimeout`,
  `TestViewerLeavesFailedGateway`, and the two tests of "a request without a response" in web/test/recovery.test.js.
