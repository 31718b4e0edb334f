# An emptied node copied the abandoned history again

- **Found by** a developer (a model), in 1 of 40 seeds of a simulated restore. The simulation then avoided it, by restarting such a node 100 ms later.
- **Symptom:** after a restore of removed nodes, a refused node got an empty directory, and copied the log of a peer that was refused a moment later. It then waited for nodes that its `--peers` lacked.
- **Cause:** a starting node served its log while it was still waiting to hear whether it had missed a restore.
- **Fix:** until then it gives no entries or snapshot to an empty node. The delay in the simulation is gone.
- **Cost:** when all nodes of a store with removed nodes start together, an empty one can recover up to 2 s later.
- **Test:** `TestScenarioRestoreOfReplacedMembersLeavesOneStore`, and the planted bug `unconfirmed-node-fills-disk`.
