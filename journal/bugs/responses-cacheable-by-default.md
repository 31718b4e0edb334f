# A redirect with a token was cacheable

- **Found by** an independent tester (a model).
- **Symptoms:** a shared cache stored the 307 for `//v1/...?token=TOKEN`, and gave the token to the next client. `/healthz` and `/readyz` lacked `Cache-Control` too.
- **Cause:** each handler set the header, and `http.ServeMux` answers before any of them.
- **Fix:** the server sets `no-store` before the router, and `deploy/nginx.conf` does so for its own responses.
- **Also found:** the pages' 416 lost the header and their 412 kept it. The 204 and the internal redirects for nginx, which any client can ask for with a header, had none.
  nginx copies `Cache-Control` from such a redirect into the final response, so those have `Vary: *` instead.
- **Wrong guess:** the 504 of a partly isolated gateway got `Vary: *` too. nginx then did not cache the next gateway's response, and `TestStockPlayersLeaveAGatewayWithoutSchedulers` failed in 3 of 8 runs.
  That 504 again has neither header. It needs `Playhead-Proxy: forward, failover`, holds no token, and its status is not cacheable by default.
- **Tests:** `TestNoResponseIsCacheableByDefault`, `TestNginxCachesASegmentThatWasHeld`.
