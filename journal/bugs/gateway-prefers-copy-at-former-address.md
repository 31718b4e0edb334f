# Gateways switched to a copy that ran at a member's former address

**Found by:** an independent tester (a model) of the store's fixes.

**Symptom:** Node 3 had moved, and its old address was still in `--stores`. A copy of the store ran there, and a live gateway
served 24 of 24 newer segments with other bytes.

**Cause:** The pool compared applied indexes and incarnations across two histories of one cluster ID. [Preferring the latest
incarnation](inactive-process-hides-replacement.md) had turned the earlier failures into wrong bytes.

**Fix:** `transport/deployment.go`. Two states belong to one deployment if at least half of their common members have the
same addresses. A client starts with the one that has most of its configured addresses, and keeps it while it answers. A
store node uses its own. A restore onto other machines is followed once no former member answers.

**Cost:** A client waits 0.5 s for its first members if the first answer covers at most half of `--stores`. A copy at a
current member's address cannot be told from a restore while the whole store is down.

**Test:** `TestClientIgnoresACopyAtAConfiguredAddress`.
