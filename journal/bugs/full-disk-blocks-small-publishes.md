# One node's full file system blocked small publishes

**Found by:** an independent tester (a model) of the store.

**Symptom:** Every client soon reached a key that the node coordinated, and got 503 after 8 s.

**Cause:** The node could not append to its log but had a leader, so it stayed a coordinator. Full nodes were never voted
slow.

**Fix:** That of [the stalled disk](stalled-disk-blocks-small-publishes.md), since a write that waits for space is a
stalled one.

**Cost:** See there.

**Tests:** `TestOnlyAStallThatAMajorityLacksLeavesANodeOut`, `TestScenarioFollowerReportsItsStalledProposalsAndWrites`.
