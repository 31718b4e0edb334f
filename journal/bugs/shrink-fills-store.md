# A removal filled the remaining nodes and stopped all publishes

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom:** `store remove 4 5` at 40% filled three nodes to 97%, and the drain stayed in force.

**Cause:** f stays the same until the removal, so three nodes of five need whole copies. Nothing checked that space.

**Fix:** The store refuses a drain whose least possible size passes 97% of the remaining capacity, unless a cold tier can
take the excess. A drain that runs out of space later, through new publishes or unequal nodes, still waits for space, and the
command now names `--cancel`.

**Cost:** A scan of up to 200,000 entries; not measured.

**Test:** `TestDrainThatWouldFillTheRemainingNodesIsRefused`.
