# An isolated store node made moved segments unreadable

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** 5 to 12 of 60 ready segments answered 503 for as long as one node was cut off from its peers.

**Cause.** A reader refreshed a failed placement at the same node each time, and that node answered without a read barrier.

**Fix.** An answer without a barrier is kept only as a fallback. If no node passes a barrier, the highest revision wins, so reads go on
after a loss of quorum.

**Cost.** Without a quorum, a refresh asks every node. Not measured.

**Test.** TestIsolatedNodeHidesNoMovedObjectFromReadsOrAudits.
