# A copy at the address of a removed node reached the live store

**Found by:** an independent tester (a model) of the store's fixes.

**Symptom:** A purge through the copies deleted a title in the live store. If the copies had committed first, all live nodes
exited as abandoned.

**Cause:** Members notify removed nodes, so that a restore from before the removal does not become a second store. The copy
took part as such a restore.

**Fix:** A notice carries the members' addresses, and a node ignores it if most of the nodes that both sides know are at
other addresses. A removed node also gives no members to a new client.

**Fixed later:** A backup whose members were all removed, started at their old addresses, is exactly a [partial
restore](two-stores-after-partial-restore.md). If it commits before the first notice arrives, the live nodes exit. Their
data is intact, and their message now first says how to keep it. Notices are sent every 50 ms, and the copy waits 0.4 s for one, so this
needs a live store that is paused or cut off. `TestOnlyADeclaredRestoreOfRemovedNodesStopsTheLiveStore` shows that only `--restored` has that effect now.

**Cost:** A client whose `--stores` names only removed nodes no longer starts through them.

**Tests:** `TestCopyAtTheAddressOfARemovedNodeStaysApart`, `TestRemovedNodeLeadsNoNewClientToTheStore`.
