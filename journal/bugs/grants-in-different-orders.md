# Store nodes granted the same publishes in different orders

- **Found by** a developer (a model), from the strict form of [a weakened test](weakened-store-tests.md). All figures are from virtual time.
- **Symptom:** with whole 1080p copies on saturated links, the goodput over 5 s fell to 10.5 MB/s of 12.5.
- **Cause:** a request carries its age, and the node subtracted that from the time of its arrival. So each due time included the queue of that node's link, which differs between
  nodes, most of all in the burst after a change of k. A publish commits only when the last node has granted its shard.
- **Fix:** a request for a grant also carries the client's clock. Each node derives the offset from the stream's fastest message, and leaves the transit delay out.
  Requests of older clients, and older nodes, behave as before.
- **Result:** 11.0 to 12.75 MB/s in 60 runs, against 10.5 to 12.5 in 15 before. The limit is 10.625. A node that grants one such copy at a time idles for
  each round trip, which explains about 11.3 MB/s.
- **Cost:** 4 to 7 bytes in each request for a grant.
- **Tests:** `TestDueTimeLeavesOutTheTransitDelay`, and `TestLargeSegmentsOnSlowLinksCauseNoExclusionAndNoElection`.
