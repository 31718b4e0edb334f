# A dead first DNS server turned any restart into a lasting outage

- **Found by** an independent tester (a model). 97a6821 has it too.
- **Symptom:** with host names, and the first of two DNS servers down, each lookup succeeds after 5 s, or 1 s with `timeout:1`. 45 s after the restart of
  one store node, the gateways that had watched it answered 503 for ready segments. After a restart of the schedulers, nothing was encoded.
- **Cause:** the timeouts of a connection included its lookup, and cancelled it: 0.5 s in the watcher, and 5 s in `rpc.Transport.Dial`.
- **Fix:** all connections between nodes use one dialer, whose lookups outlast their callers. Once a lookup is 50 ms old, or gets no answer, dials use the name's
  previous addresses. If the answer then lacks the dialled address, the connection is closed.
- **Result:** in the tester's three variants and its control, the ready segment answers 200, and 8 seeks take at most 0.2 s.
- **Cost:** no additional query. A process that starts still waits once for the lookup of each name. Lookups for S3 are unchanged.
- **Second fix:** a firewall that drops only new connections also stops a watcher, and ready segments then answered 503 while `/readyz` answered 200.
  `/readyz` now fails from the moment at which the gateway serves nothing, after 45 s (`TestGatewayThatServesNothingIsNotReady`, and one run with nft).
  Failing it earlier was rejected: watchers also stop on all gateways at once, during a recovery of the store, while ready segments still play.
- **Tests:** internal/rpc/dial_test.go. `TestDialUsesALookupThatOutlastedAnEarlierDial` fails with gRPC's dialer.
