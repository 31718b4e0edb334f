# A partitioned zone's gateway kept its viewers for 45 s

- **Found by** an independent tester (a model), with three zones in network namespaces behind nginx.
- **Symptom:** four of 12 viewers waited 45 to 48 s for a ready segment. The zone's gateway held each request, and passed `/readyz`.
- **Cause:** a scheduler that refuses demand counted as proof that the store is down for all. The zone's own scheduler refused because it was partitioned too.
- **Options:** require a majority of the schedulers, which a cluster with one or two cannot supply; or a majority of all known nodes, which fails for the
  largest zone. Neither was built. Moving a viewer helps only if there is a gateway that this one cannot ask.
- **Fix:** a gateway without the store is isolated while it reaches fewer other gateways than in its last 3 s with the store.
- **Wrong guess:** I first counted the members of the shared cache. They all leave it when the store is down for all, so every gateway would have been isolated.
  A refused ping now counts as contact.
- **Result:** 2 s after the partition, all 12 viewers get their segments without a wait. One run.
- **Cost:** if a gateway ends while the store is down for all, the others answer `isolated` instead of holding requests. With `--share-cache=false` the 45 s remain.
- **Test:** `TestGatewayThatLosesTheStoreWithOtherGatewaysIsIsolated`.
