# `store remove` made retention purge titles that fitted

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** 4 of 10 titles were purged in a shrink from five nodes to three, which fitted the policy before and after.

**Cause.** During the drain each segment is a whole copy on every remaining node, and that counted as an excess.

**Fix.** A listing gives each title's bytes on each node after pending drains and recodes. Retention counts no more than their sum, except
on a node at 97% outside a membership change.

**Cost.** While recodes lag, a node can be fuller than the policy says.

**Test.** TestRetentionPurgesNothingForTheTemporaryCopiesOfADrain.
