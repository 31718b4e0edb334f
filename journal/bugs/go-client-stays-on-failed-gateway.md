# The Go client stayed on a gateway that could not serve

- **Found by** a model that compared the client with docs/guarantees.md.
- **Symptom:** without nginx, `client.Client` reported `isolated` but never left that gateway, and waited for a silent one until its context ended.
- **Cause:** it had one URL. Behind a TCP load balancer, it also reused its connection to the isolated gateway.
- **Fix:** with `FallbackURLs`, a call moves after a broken connection, an isolated response or a busy must window. A call that is open for 0.4 s
  checks `/healthz`, and moves if that takes 0.6 s and another gateway is ready. An isolated response closes its connection, for every client.
- **Follow-up:** a tester (a model) saw downloads restart on a slow link, probably because the check queued behind the body. Arriving bytes now count as an answer.
- **Follow-up:** without `FallbackURLs`, each address of the URL's host now counts as a gateway, unless a proxy or a custom transport chooses it.
  `DeleteSession` also goes to the gateways that calls have left, where the demand stayed until it expired. Both were found by reading, and tested against stub servers.
- **Regression,** found by a tester (a model): a call used the cached addresses at any age, and failed after all had changed. A call now waits
  for the look-up, and dials the name itself if no address responds. `TestClientFollowsAChangeOfAllAddresses`.
- **Regression,** found by a tester (a model): that wait delayed calls while DNS was silent. A name with one address is now looked up in the
  background. `TestCallToAHostWithOneAddressWaitsForNoLookUp`.
- **Regression,** found by a tester (a model): dialling each address alone lost the fallback between IP families. With silent IPv6, the first call of every `Client`
  took 1 s. A dial now also tries the other family after 0.3 s. `TestClientDialsIPv4IfIPv6IsSilent`.
- **Cost:** a held request adds a health check every 0.4 s. A host name is looked up every 5 s. With several addresses, a call waits up to 0.6 s for that. After a silent gateway, `DeleteSession` takes up to 0.6 s.
- **Tests:** client/failover_test.go, and `TestEveryRetryableErrorOfAnIsolatedGatewayNamesTheIsolation`.
