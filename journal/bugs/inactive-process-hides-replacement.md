# A replaced process that returned took its replacement out of service

**Found by:** an independent tester (a model) of the store.

**Symptom:** Nodes and clients switched to the inactive process. With one more node of three dead, 20 of 20 ready segments
failed.

**Cause:** Of two connections that reported one ID, the pool preferred the configured address, and the inactive process kept
answering.

**Fix:** An inactive process closes its gRPC port. States carry incarnations, and the pool prefers the latest, which also
covers an old process that has not learned of its replacement.

**Cost:** Two protobuf fields. Nodes of an earlier release send neither, and are chosen as before.

**Tests:** `TestReplacedProcessDoesNotHideItsReplacement`, `TestClientPrefersTheLatestIncarnationToAConfiguredAddress`.
