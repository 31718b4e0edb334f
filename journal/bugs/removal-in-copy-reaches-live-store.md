# A copy that removed a member contacted the live member

**Found by:** an independent tester (a model) of the store's fixes.

**Symptom:** Both copies exited as abandoned. The live store was unharmed.

**Cause:** The removal kept the live address of a member that had never started in the copy, and notices went there.

**Fix:** The live member [ignores them](drill-at-address-of-removed-node.md).

**Cost:** None.

**Test:** `TestCopyAtTheAddressOfARemovedNodeStaysApart` covers the same check.
