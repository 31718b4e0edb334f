# Running clients accepted a second store that had more nodes

**Found by:** an independent tester (a model) of the store.

**Symptom:** After `store init` on three unmounted and two new disks, 8 of 8 immutable URLs returned other bytes.

**Cause:** `acceptState` left the pinned cluster for any whose members were a superset. That rule dated from the time when
empty nodes founded a cluster by themselves.

**Fix:** A client never leaves its cluster. Comparing creation times was rejected, because no result may depend on a wall
clock.

**Cost:** A client that pinned a mistaken smaller store needs a restart, as its error says.

**Test:** `TestClientNeverLeavesItsCluster`. It replaces `TestClientLeavesItsClusterOnlyForASuperset`, which required the
bug, and keeps its other assertions.
