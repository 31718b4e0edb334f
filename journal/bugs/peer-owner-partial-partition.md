# One gateway's partition failed ready segments on the healthy gateways

- **Found by** an independent tester (a model) of clients.
- **Symptom:** a gateway that reached only one store node kept its share of the cache, and requests for those segments ended with `busy`
  after 8 s.
- **Cause:** that of [bug-minority-gateway-serves-purged-title](minority-gateway-serves-purged-title.md): one heartbeat counted as
  contact, which also permits sharing.
- **Fix:** the same. The gateway leaves the shared cache 1 s after it loses the store's majority.
- **Cost:** none expected; not measured.
- **Test:** `TestGatewayWithoutAStoreMajorityIsIsolatedUnlessSchedulersConfirmTheOutage`.
