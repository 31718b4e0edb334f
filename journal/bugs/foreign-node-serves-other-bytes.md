# One of two nodes served the directory of a one-node cluster

**Found by:** an independent tester (a model) of suspected bugs.

**Symptom:** The node kept running, and a new gateway answered 20 of 20 immutable URLs with the other cluster's bytes.

**Cause:** The node was a majority of the members in that directory, so it served reads before any configured peer could
object.

**Fix:** Reads also need a majority of `--peers`. A node at its recorded address may do without it after 1 s in which no peer
was foreign, as in an interrupted growth. The node also [exits](foreign-directory-of-two-nodes.md).

**Cost:** After quorum loss, reads start 1 s later if the running members are no majority of `--peers`.

**Test:** `TestOneOfTwoNodesExitsOnAForeignDirectoryWithoutServingIt`.

**The tester's script** assumes that two stores share their URLs, so its set-up fails since each has its own [series](loss-of-most-disks.md).
Its replacement creates both stores with 97a6821 and upgrades them, with the same checks. It shows the bug on 97a6821. On ba66f2e it passed two of
three runs; in the other, on a loaded machine, the restarted gateway was not ready in 30 s without a quorum. The scripts of
`foreign_directory_of_two_nodes` and `larger_second_store_accepted` also pass in that form.
