# nginx sent headers of an earlier response

- **Found by** a tester (a model), with deploy/nginx.conf.
- **Symptoms:** after a change of `--cors-origins`, cached segments kept their old CORS headers, so a newly allowed page could not load them.
  Segments that were held while all schedulers were down had both `no-store` and `immutable`.
- **Causes:** nginx cached the CORS headers with the segment. It also copies `Cache-Control` from a response with `X-Accel-Redirect` to the final one.
- **Fixes:** a cache hit takes the CORS headers from its authorization. The redirect has no `Cache-Control`.
- **Regression,** found by a tester (a model): a 416 for a cached segment had each CORS header twice. Such a request now [bypasses the cache](nginx-evaluates-ranges-and-conditions.md).
- **Cost:** none in requests. Operators must install the new nginx.conf for the first fix.
- **Tests:** `TestNginxSendsTheCurrentCORSHeadersWithCachedSegments` and `TestRequestsLeaveAGatewayWithoutASchedulerOnlyIfAnotherMayServeThem`.
