# One stalled disk stopped small publishes for 30 to 60 s

**Found by:** an independent tester (a model) of the store.

**Symptom:** Cold segments of 30 KB answered 503 after 8 s while one follower's `fsync` hung.

**Cause:** Slow nodes were found by their speed. Copies leave one node of three idle, and an idle node has the same estimate
as a stalled one.

**Fix:** Each node reports the age of its oldest shard write, log write or forwarded proposal. The vote leaves out a node
whose age exceeds that of f + 1 nodes by 0.5 s, so clients change their coordinator and uploads their holders. The rule is
relative, so congestion excludes nobody.

**Cost:** Segments that are published during such a stall are recoded later.

**Tests:** `TestOnlyAStallThatAMajorityLacksLeavesANodeOut`, `TestScenarioFollowerReportsItsStalledProposalsAndWrites`.
