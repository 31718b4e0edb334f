# After a growth that lacked space, `up` exited on every start

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom:** `up` advised a purge, which needs a running cluster, and stopped all nodes.

**Cause:** The launcher took the wait's lack of space for a failed start.

**Fix:** It counts as a store that needs an operator: `up` prints the advice and serves. The growth resumes once there is
space.

**Cost:** Each such start waits 15 s first.

**Test:** `TestUpServesAfterAGrowthThatLacksSpace`.
