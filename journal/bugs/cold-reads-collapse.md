# Reads from the cold tier collapsed on saturated links, and filled the nodes' memory

**Found by** a model that tried the journal's limit that such responses wait in memory.

**Cause.** A client abandoned a cold read after 8 s, and did not cancel it. The node kept the bytes and sent them later, ahead of newer reads,
which then expired too.

**Fix.** Abandoned cold reads and relays are cancelled. As for shards, the timeout does not apply while a node reports that the client's reads wait for grants.

| 900 readers for 40 s, three gateways, three nodes with links of 100 Mbit/s; one run each | Before | After |
|---|---|---|
| Segments served | 2,150 | 7,176 |
| A node's resident MiB after 10 and 40 s | 269 and 545 | 284 and 279 |
| Five fetches, 3 s after the load | 20 s, two with 503 | 0.08 s |

**Cost.** With a hung tier and saturated links, a cold read can take each node's 6 s instead of 8 s in all. The nodes together still hold the
responses of up to 256 reads for each gateway.

**Test.** `TestSaturatedLinksKeepTheirColdReadGoodput`.
