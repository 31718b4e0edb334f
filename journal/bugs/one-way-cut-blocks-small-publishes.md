# One follower's one-way cut stopped small publishes

**Found by:** an independent tester (a model) of the store.

**Symptom:** 18 or 19 of 20 cold segments answered 503 after 8 s.

**Cause:** The follower heard the leader, so it stayed a coordinator, but its proposals were lost.

**Fix:** That of [the stalled disk](stalled-disk-blocks-small-publishes.md). A proposal ages only while the leader is
heard, so a failed leader excludes no follower.

**Cost:** The node is tried again each time that its proposals have timed out, which delays the publishes in progress by
about 0.6 s.

**Tests:** `TestOnlyAStallThatAMajorityLacksLeavesANodeOut`, `TestScenarioFollowerReportsItsStalledProposalsAndWrites`.
