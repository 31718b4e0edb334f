# A node that was replaced at a new address was forgotten when its peers restarted

**Found by:** an independent tester (a model) of the store.

**Symptom:** Status called the running node unreachable at its old address. With one more node of three dead, 20 of 20 ready
segments failed.

**Cause:** `collectState` preferred `--peers` to every address that was recorded before the node's start, although the
consensus was in contact at the new one.

**Fix:** A node reports the addresses that its consensus uses: the one that it last heard from, one that was committed after
its own start, or a recorded one that a peer confirms. A [copy](backup-copy-takes-over-live-store.md) gets no live
address in any of these ways.

**Cost:** None is known; not measured.

**Tests:** `TestReplacementAtANewAddressSurvivesRestartsOfItsPeers`, `TestRestartedNodeLearnsTheAddressOfAReplacement`.
