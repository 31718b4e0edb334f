# One full or stalled store node stopped the moves to the cold tier, and then all publishes

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** every new title answered 503: at 80% if other files left one node under 1 GiB, and at 97% if one disk stalled.
- **Causes:** only the fullest node got a plan, even if it had nothing left to move, and publishes waited for its space.
  If it held a key record, its plan instead moved every title, although it had none of their shards.
  A stalled node kept its third of the titles, which collected at the head of every plan.
- **Fix:** the plan is that of the fullest node that has something to move. Publishes leave out a minority with no free byte and under half of the
  largest capacity. A node that reports a disk fault owns no title. The tester's runs then ended at 63% and 60%, without a failure.
- **Cost:** one more scan of the index in each plan, for each such full node. Beside it, moves start at 65% instead of 70%.
- **Tests:** `TestNodeWithoutCapacityStopsNoColdMoveOrPublish` and `TestOtherNodesMoveTheTitlesOfANodeWithADiskFault`.
