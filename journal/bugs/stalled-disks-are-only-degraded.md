# With all store disks stalled, status is only degraded

**Found by** an independent tester (a model) of the operator's tools, as a lead. It was reproduced with `fsfreeze` on three nodes and a pending purge.

**Symptom.** Status was `degraded`, called the store writable, and advised `declare-lost` for each node. It became `failing` only once the worker held a publish.

**Cause.** A disk fault only added advice. Whether the store is writable followed the consensus state alone, and a leader with a stalled disk still sends heartbeats.

**Fix.** If disk faults leave at most f working members, status calls the store not writable, names those nodes, and advises to keep their data.
It was `failing` 6 s after the freeze. One stalled disk stays `degraded`. Routing and readiness are unchanged.

**Cost.** None.

**Test.** `TestStoreIsNotWritableWhileMostDisksFail`.
