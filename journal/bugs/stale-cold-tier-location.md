# A node with the old `--cold-tier` moved segments there unnoticed

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After a change of location that one node missed, the status was healthy. With that node dead, 58 of 280 ready segments answered
503.

**Cause.** A copy of the tier has the marker too. The node would also have deleted a purged title's packs at the wrong location.

**Fix.** A majority must find each pack before its commit, and must find a purged title's directory empty before the index forgets it. After
each start of a member, a node also writes an empty object with a random name. If the others do not find it, the status names the node, and
it neither moves nor deletes. `verify` reports a pack that only a minority finds as at risk.

At first, a purge then waited for ever if only a minority had `--cold-tier`. A tier that no majority has ever shared needs no confirmation
(TestPurgeDoesNotWaitForATierThatOnlyAMinorityHas).

**Rejected.** Comparing the flags' texts: one share can have different paths, and one path different disks.

**Cost.** Three requests to the tier on each node of a majority, for each pack and each purged version. Not timed.

**Test.** TestNodeWithACopyOfTheColdTierIsNamedAndChangesNothing, TestPackThatOnlyAMinorityFindsIsAtRisk.
