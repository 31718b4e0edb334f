# A silent gateway made viewers late, except for the chaos client (partly open)

- **Found by** a model that read the journal's limits.
- **Symptom:** while a gateway was paused or its packets were dropped, nginx waited 9 s for it, `load` 2 s, and the player 10 s.
- **Cause:** each timeout had to exceed the longest hold or queue of a healthy gateway.
- **Fix:** in deploy/nginx.conf, a subrequest with a timeout of 1 s precedes every request, and the gateway ends an authorization after 0.5 s.
  If that marks all gateways as failed, requests go to a second upstream that marks none. `load` leaves a gateway after 0.6 s, unless it has
  no other or the previous answer was slow too. The player restates its demand every 0.5 s in a stall, and repeats a request without a response
  once its segment is ready.
- **Failed attempt:** the player first repeated it by restarting hls.js, which then chooses a rendition with whatever buffer is left. In one
  run of `TestBrowserPlaysTheDemo` it went to 360p; that cause comes from reading hls.js. It now replaces the request within the loader.
- **Open:** a request that nginx has already passed to the gateway waits for up to 91 s, unless its client repeats it. That covers the
  requests that are held when the gateway stops, and at times the first one after `fail_timeout`. nginx does not restart its read timer
  within response headers, so a held request can have no heartbeat. Holding in a loop of authorizations was designed and not built: it
  covers only encoded tracks, for 4 s because of nginx's limit of 10 redirects, and hides the wait from `Server-Timing` and the throughput estimate.
- **Cost:** through nginx, each demand statement costs a request for `/healthz` too. A gateway that is 1 s behind loses its sessions for 2 s.
- **Test:** `TestNginxLeavesASilentGatewayWithinTheMustDeadline` in e2e, `TestAuthorizationWithFailoverNeverOutlastsItsTimeout`,
  `TestViewerLeavesFailedGateway`, and the two tests of "a request without a response" in web/test/recovery.test.js.
