# Several nodes moved the wrong titles to the cold tier

**Found by** a failure of TestLongestUnwatchedTitlesMoveFirstAndPinnedOnesLast, which 8cbf0b6 then reduced to one node.

**Symptom.** A more recently watched title moved while an older one stayed, or more titles moved than the excess required.

**Cause.** Each node moves its own share of a plan. A node that looked later saw an excess below the margin, or none, and never began its share.
And a plan made just after a move used a report of disk space that still included the moved shards.

**Fix.** A node that sees a new pack keeps planning until the excess is gone. The title that ends the shortage waits until it is alone in a plan.
For 5 s after a pack, the excess is limited to what the index still places on the node. The last two rules end at 80% of the capacity, where moves must not wait.

**Cost.** At least one more scan of the index for a shortage that needs several titles. Throughput was not measured again.

**Tests.** The test has its three nodes and all its checks again: it failed 1 of 24 loaded runs before, and none of 24 after.
TestSeveralNodesMoveExactlyTheLongestUnwatchedTitlesThatCoverTheExcess failed 24 of 24 before, and none of 24 after.
