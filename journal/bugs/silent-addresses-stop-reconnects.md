# Two silent addresses of a host name stopped the store watcher

- **Found by** an independent tester (a model), as a regression of [the fix for slow lookups](dead-dns-server-stops-cluster.md). No release has it.
- **Symptom:** a name had one IPv4 and two IPv6 addresses, and IPv6 packets were dropped. After a rolling restart of the store, ready segments answered 503.
- **Cause:** the addresses were tried in turn for 0.3 s each, and the watcher's timeout is 0.5 s.
- **Fix:** the dials start 20 ms apart and run concurrently.
- **Cost:** with a round trip over 20 ms, a host with several addresses sees additional connection attempts.
- **Test:** `TestSilentAddressesDoNotDelayTheNext`.
