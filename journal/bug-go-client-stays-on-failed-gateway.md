# The Go client stayed on a gateway that could not serve

- **Found by** a model that compared the client with docs/guarantees.md.
- **Symptom:** without nginx, `client.Client` reported `isolated` but never left that gateway, and waited for a silent one until its context ended.
- **Cause:** it had one URL. Behind a TCP load balancer, it also reused its connection to the isolated gateway.
- **Fix:** with `FallbackURLs`, a call moves after a broken connection, an isolated response or a busy must window. A call that is open for 0.4 s
  checks `/healthz`, and moves if that takes 0.6 s and another gateway is ready. An isolated response closes its connection, for every client.
- **Follow-up:** a tester (a model) saw downloads restart on a slow link, probably because the check queued behind the body. Arriving bytes now count as an answer.
- **Open:** with the one URL of nginx, the client never retries, so a [request that a silent gateway holds](bug-silent-gateway-misses-deadline.md) waits for its context.
- **Cost:** a held request adds a health check every 0.4 s.
- **Tests:** client/failover_test.go, and `TestEveryRetryableErrorOfAnIsolatedGatewayNamesTheIsolation`.
