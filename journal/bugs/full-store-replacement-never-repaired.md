# In a full store, a replacement disk of the same size was never repaired

**Found by:** an independent tester (a model) of the store.

**Symptom:** `store wait` failed for lack of space, and 2 to 20 segments stayed at risk.

**Cause:** The empty node counted as spacious, so its peers moved copies onto it. At 97% it then tried to move its own
remaining shards to the full peers.

**Fix:** A node with an incomplete repair takes no moved copies, and is not preferred for new ones. It restores its own
shards up to 100% of its capacity.

**Cost:** Balancing toward a node waits for its repair.

**Test:** `TestReplacementDiskOfTheSameCapacityIsRepairedInAFullStore`.
