# A delayed drain removes a new node with the same ID (open)

- **Found by** a tester (a model), in seed 88100082 of the consensus simulation at 16604526, one of 1,500. It was not tried on real processes or on 15d1f199.
- **Symptom:** a node is removed, and another is added with its ID. A `SetDraining` of the first removal is applied only then, so the store drains and removes the new node. The drain moves its data first, and no safety property failed.
- **Cause:** the command names IDs, but not their generations.
- **Fix:** none has been tried. The command could carry the index at which its sender read the members, which needs a new tag in the log's format.
- **Test:** none. Seeds change their schedules with the simulation.
