# The status blamed workers for an outage of the cold tier

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With full store nodes and an unreachable tier, the first faults were "no worker takes claims" and "worker-0: cannot publish". The
advice for the full nodes was to purge, which waits for the tier too.

**Cause.** Workers keep their publishes for 50 s while the tier may return, and take no claims meanwhile. The status did not relate that to the disks.

**Fix.** If one store node is full and most are above 80%, workers that cannot publish give the one fault "new segments wait for space on the
store nodes". The advice names the tier if it is not writable. The list of nodes still shows each worker's state.

**Cost.** In that state, a worker that cannot publish for another reason has no fault of its own.

**Test.** TestWorkersThatWaitForSpaceDuringAColdTierOutageAreNoFault.
