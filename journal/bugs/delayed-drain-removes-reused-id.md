# A delayed drain removed a new node with the same ID

- **Found by** a tester (a model), in seed 88100082 of the consensus simulation at 16604526, one of 1,500. It was not tried on real processes or on 15d1f199.
- **Symptom:** a node is removed, and another is added with its ID. A `SetDraining` of the first removal is applied only then, so the store drains and removes the new node. The drain moves its data first, and no safety property failed.
- **Cause:** the command names IDs, but not their generations.
- **Fix:** the command carries the applied index at which the operator's client read the members. It has no effect if one of its IDs was released after that index. The client supplies
  it, not the node, because a paused node can handle the request itself late. A delayed cancellation is refused in the same way.
- **Cost:** a new tag in the log, which earlier releases cannot read. Their own tag still applies as it did.
- **Left:** a delayed drain can still undo a later `--cancel` for the same node.
- **Tests:** `TestDelayedDrainSparesANewNodeWithTheSameID`, `TestDrainInTheLogOfAnEarlierReleaseDecodes`.
