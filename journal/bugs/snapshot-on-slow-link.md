# A snapshot never completed on a link of 7 Mbit/s

- **Found by** an independent tester (a model): 11 or 12 interruptions in 108 s, for an index of 14 MB. The documented minimum is 5 Mbit/s.
- **Cause:** four chunks of 1 MiB shared one gRPC message, so the source looked silent for longer than the timeout of 3 s. The copy of the log had the same mistake with a timeout of 1 s.
- **Fix:** a batch holds one chunk at most. A request is repeated only once later messages of its source have arrived without the answer. The timeout for silence doubles
  after each expiry, and a late log slice is still used. At 5.0 Mbit/s of payload, the tester's script now ends after 24 s without an interruption.
- **Wrong guess:** accepting every late slice. A repeated answer then started a second chain of requests, which can halve the speed.
- **Rejected by reasoning:** sizing chunks by their round trip. A source with slow syncs would get small slices, and a recovering node could never catch up.
- **Cost:** a recovery whose source is paused or cut off changes it after 3 s instead of 1 s. A closed connection still counts at once.
- **Tests:** `TestBatchHoldsOneChunkAtMost`, `TestScenarioRecoveryOverASlowLinkCopiesLittleTwice`, and the planted bug `silence-ends-transfer`.
