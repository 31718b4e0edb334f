# `verify` exited during a leader election

**Found by** the chaos scenario `random-operator` (seed 5190284), and an independent tester (a model) of heavy load.

**Symptom.** 39 to 43 of 300 runs exited with `electing a leader` or a timeout while the leader was cut off for 1.2 s.

**Cause.** An admin request made one attempt, on the first node that had last reported itself writable.

**Fix.** `CallWritableNode` prefers the leader. While no node can commit, or after the code Unavailable, it tries the others for 10 s. An
admin request first passes a barrier, and a listing that is repeated skips what it has delivered. 0 of 300 runs then failed.

**Cost.** Without a quorum, a command fails after 10 s instead of at once.

**Test.** TestAdminRequestsSurviveACutOfOneNode, TestListingVisitsEachEntryOnceIfItsNodeFails.

**Second cause.** At a load average above 80, 2 of 300 runs still failed, with `segments failed the audit`. Three more series did not repeat it. One
unanswered read of a holder without a stream made a segment count as at risk, which fits, but is not shown to be the cause. A holder now counts as down
only after 3 s without an answer, so `verify` takes that much longer while a node is down. TestAuditWaitsOutABriefAbsenceOfAHolder shows it.
