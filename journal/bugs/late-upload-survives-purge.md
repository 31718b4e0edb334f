# A pack arrived in S3 after `purge` had exited with 0

- **Found by** a tester (a model), with a partition of 16 s between the nodes and S3 during a move. The pack appeared 10 s after the purge, and no record named it.
- **Cause:** the node cancelled the PUT and closed its socket, but the kernel kept retransmitting the request. The node meanwhile found no object, and forgot the pack.
- **Fix:** connections to S3 are reset when they close, also at the death of the process. A server or proxy can still complete a request that it has whole,
  so a pack whose upload has failed stays pending for 30 s, and is then deleted again. A purge waits for pending packs.
- **Left:** S3 offers no way to fence a PUT. A server that completes one over 30 s after its reset, or after the node has restarted, leaves the pack until the purge is repeated.
- **Cost:** a purge takes up to 30 s longer after a failed upload of its title.
- **Tests:** `TestUnansweredUploadStaysPendingWhileAServerCanCompleteIt`, `TestClosedConnectionIsResetInsteadOfDrained`.
