# The disk of a removed node blocked a restart of all nodes

- **Found by** a developer (a model), in seed 3011 of the consensus simulation. It was not tried on real processes.
- **Symptom:** a node whose ID had been reused started on the removed node's directory, together with all others. Nothing committed, and each side advised starting the other, which was running.
- **Cause:** such a node exited only if a started node refused it, since any other may have missed a restore. But no node could start, because their poll waited for its ID.
- **Fix:** it also exits if a majority of its `--peers` refuses it, and asks for an empty directory.
- **Cost:** none.
- **Test:** `TestScenarioDiskOfARemovedNodeIsRefusedWhenAllNodesStart`, and the planted bug `generation-needs-started-node`.
