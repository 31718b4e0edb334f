# The restart of a store follower emptied the caches of all workers

Found by an independent tester (a model) of the limits. A worker at 65% rose to 95%, and over 100 waits were late.

**Cause.** The [fix of stale manifests](worker-stale-manifest-after-restore.md) keyed caches by a counter of all streams that opened or ended. The checks of plain files and the
ledger of block digests had the same key, so they were repeated too.

**Fix.** That epoch now [lasts while a majority of the members are witnesses](../cost-of-a-title.md#the-epoch-of-a-client). It replaces `MayBeRestoredSince`, and its poll of 5 ms in every commit.

**Cost.** A new stream waits for one round trip to a majority before its first request, and again before its first commit, each time for at most 0.5 s.
A worker that loses most nodes at once, as in the cut of its zone, still reads its manifests again.

**Test.** `TestRollingRestartKeepsTheEpochOfAClient`, and `TestStreamsThatDoNotAnswerKeepNoEpoch` for the opposite mistake.
