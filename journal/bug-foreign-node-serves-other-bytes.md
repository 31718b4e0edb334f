# One of two nodes served the directory of a one-node cluster

**Found by:** an independent tester (a model) of leads.

**Symptom:** The node kept running, and a new gateway answered 20 of 20 immutable URLs with the other cluster's bytes.

**Cause:** The node was a majority of the members in that directory, so it served reads before any configured peer could
object.

**Fix:** Reads also need a majority of `--peers`. A node at its recorded address may do without it after 1 s in which no peer
was foreign, as in an interrupted growth. The node also [exits](bug-foreign-directory-of-two-nodes.md).

**Cost:** After quorum loss, reads start 1 s later if the running members are no majority of `--peers`.

**Test:** `TestOneOfTwoNodesExitsOnAForeignDirectoryWithoutServingIt`.
