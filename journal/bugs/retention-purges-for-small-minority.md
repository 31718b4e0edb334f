# A pause of one node made retention purge for a small disk

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With one small node of three, a pause of a large one purged 4 of 10 titles.

**Cause.** The silent node was left out, so the small one became the second of the f + 1.

**Fix.** A node whose usage is unknown counts as having the share free.

**Cost.** During an outage of a large node, a small one can fill up.

**Test.** TestRetentionPurgesNothingForASmallNodeWhileAnotherIsDown.
