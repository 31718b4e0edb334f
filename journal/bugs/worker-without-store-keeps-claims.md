# A worker without the store kept taking claims of real video

Found by an independent tester (a model) of promises. Up to 13 of 14 plays were late.

**Cause.** Only an unfinished publish stopped claims, but such a claim blocks earlier, on its manifest.

**Fix.** A worker that has reached no store node for 2.5 s offers no slots.

**Rejected.** The store's readiness as the condition: workers learn it only every 5 s, so all would stop after an election.

**Cost.** None.

**Test.** `TestAWorkerWithoutTheStoreOffersNoSlots`.
