# Stalled S3 reads of one title held every slot

Found by an independent tester (a model) of the core. With the GETs of one title stalled or throttled, its four viewers held all eight slots,
and a healthy title answered 503 after 8 s. 64 viewers of its original did the same to other originals.

**Cause.** Must work kept its slot while it waited for its source. Originals held all 32 calls of a gateway to each worker.

**Fix.** A job that has waited 1 s for one segment's input, and longer than it has computed, continues without a slot. Further claims of its
title take no slot, and return to the scheduler after 1 s. No read fails earlier than before, so retries and large GCM chunks still succeed.
Schedulers prefer other workers to such a slot, because the fault can be the worker's. In `fairshare.Semaphore`, a title holds at most twice what
is free: it now bounds a gateway's calls, a worker's remuxes and their memory, and the loads of the source caches.

**Cost.** A worker can hold two waiting encoders more for each slot, and late ones finish beside the slots' work when their source returns.
[More than two stalled titles for each slot](three-stalled-titles-stop-encodes.md) needed a further fix. One title alone gets two thirds of each shared limit, such as 21 calls
to a worker. The effect on throughput was not measured.

**Tests.** `internal/worker/slots/stall_test.go`, `TestStalledTitleLeavesCallsToOtherTitles`, `TestStalledContentLeavesLoadsToOtherContent`.
