# Requests without a token took down everything behind nginx

- **Found by** an independent tester (a model) of clients.
- **Symptom:** five requests a second made nginx mark both gateways as failed, and a viewer got 502 for up to 88% of a cached segment's
  requests.
- **Cause:** one failed exchange removes a gateway for 2 s, and a client could cause one: a redirect whose `Location` exceeded
  `proxy_buffer_size`, or a playlist request with a body, which the health subrequest announced and never sent. By the code, so could a
  large body that the gateway refuses unread, and a stock player's 90 s hold in an authorization or after a refusal, where nginx waited 9 s.
- **Fix:** deploy/nginx.conf has a header buffer of 32 KiB, which holds the longest URL after escaping, limits bodies to 64 KiB, sends no
  header or body with the health subrequest, and waits 91 s after a refusal. The gateway ends an authorization after 8 s. `backup` servers
  were rejected, because nginx does not support them with `hash`.
- **Cost:** up to 28 KiB more for each request in progress in nginx; not measured.
- **Second find,** by an independent tester (a model) of this fix: `/v1//` and 8,000 bytes that need escaping still gave 502. `http.ServeMux`
  escapes the path of its redirect twice, so `Location` had 40 KB. The gateway now answers 414 instead of redirecting a path over 1 KiB.
  Also, the 8 s and 90 s of a request began only after up to 2 s of waits for the source and the store, which could exceed nginx's
  timeouts. They now count from its arrival.
- **Test:** `TestWaitForTheSourceCountsTowardTheRequestTimeout`, `TestNoRequestMakesNginxMarkAGatewayAsFailed` in e2e, and `TestAuthorizationOfAStockPlayerEndsBeforeTheTimeoutOfAProxy`.
