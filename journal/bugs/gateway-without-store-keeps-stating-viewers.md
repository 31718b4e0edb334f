# A gateway without the store kept its viewers

- **Found by** an independent tester (a model) of promises.
- **Symptom:** statements were accepted, and every missing segment ended with a plain `busy` after 8 s, so no client changed gateway.
  `/readyz` passed, so stock players stayed too.
- **Cause:** isolation needed the loss of both the store and the schedulers, so that an outage of the store would not remove every gateway.
- **Fix:** a scheduler refuses demand while the store is down. If one accepts demand for 1 s while the gateway has no store, the fault is
  the gateway's, and it is isolated. Busy must windows were rejected, because stock players and proxies do not see them.
- **Cost:** such a partition ends held requests after about 1.5 s, also on a cluster's only gateway.
- **Test:** `TestGatewayWithoutAStoreMajorityIsIsolatedUnlessSchedulersConfirmTheOutage`.
