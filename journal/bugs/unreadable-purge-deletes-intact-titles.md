# `purge --unreadable` deleted intact titles while one node was isolated

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With one of three nodes cut off from its peers during moves, 57 to 62 of 80 intact titles were purged, with exit status 0.

**Cause.** The audit found a moved entry's shards freed, and asked for its current placement. The isolated node answered from its stale
index.

**Fix.** A response states whether it has passed a read barrier. `ConfirmEntry` accepts no other, and the audit uses it unless a majority of
the disks is lost.

**Cost.** An audit with a finding fails while no node can commit.

**Test.** TestIsolatedNodeHidesNoMovedObjectFromReadsOrAudits, TestStalePlacementServesReadsButNoAuditWithoutAQuorum.
