# Full nodes never gave `store_full` while the cold tier was unreachable

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Viewers got only `busy` for over 100 s.

**Cause.** Every publish retried for its whole minute. The worker lost its lease meanwhile, so its failure was dropped.

**Fix.** Once no node has had a writable tier for 50 s, a publish to full nodes fails at once.

**Cost.** None.

**Test.** TestFullStoreRefusesPublishesAtOnceAfterALongOutageOfTheTier.
