# Stock players stayed on a gateway that reached no scheduler

- **Found by** a model that read the journal's limits, and repeated on the real programs.
- **Symptom:** their requests for missing segments were held for 90 s beside a healthy gateway. `/readyz` passed, and nginx saw no failure.
- **Cause:** the gateway cannot tell its own fault from an outage of the schedulers, in which ready segments must play. It only reported busy
  `must` windows, which stock players and proxies do not see.
- **Fix:** two kinds of evidence end such a request with `isolated`. deploy/nginx.conf states that it tries the other gateways and then
  repeats the request, so a refusal is always safe. And the pings of the shared cache say whether their receiver reaches a scheduler; that
  also fails `/readyz`. Asking the workers was rejected: if all gateways were cut off, a load balancer would remove every one.
- **Cost:** nginx.conf lists the gateways twice, and needs gateways of this release for its cache. With `--share-cache=false` and another proxy,
  players still stay. A player that knows only this gateway gets 503 instead of a hold.
- **Test:** `TestStockPlayersLeaveAGatewayWithoutSchedulers` in e2e, `TestRequestsLeaveAGatewayWithoutASchedulerOnlyIfAnotherMayServeThem` and
  `TestLossOfAllSchedulersIsTheGatewaysFaultOnlyIfAPeerReachesOne`.
