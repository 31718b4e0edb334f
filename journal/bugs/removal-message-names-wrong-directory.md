# `store remove 2` invited the deletion of the disk of node 3

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom:** The command said to delete the node's directory. Under `up`, `store-2/` belongs to node 3, and deleting it lost
segments.

**Cause:** Names count from 0 and IDs from 1, and no output related them.

**Fix:** `store remove` gives the name with the ID, and `up` gives the ID when a store node ends. Renaming the
directories would break existing data directories and scripts.

**Cost:** None.

**Test:** `TestUpCountsMembersAndNotRemovedNodes`.
