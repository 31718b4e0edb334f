# One worker that lacked a chunk published an incomplete probe

**Found by** an independent tester (a model) of the core.

**Symptom.** S3 answered 404 for the last chunks to one of three workers. Viewers of up to 9 of 24 intact titles got 410 during playback.

**Cause.** A probe around a missing chunk succeeds, so no second worker confirmed the damage. The first job on another worker superseded the version.

**Fix.** If another worker takes claims, the first claim of a probe has `NeedsCompleteProbe`, and is cancelled at its first read of a missing or damaged chunk. The retry publishes
whatever it can read. Its success does not count against the first worker.

A hedge has the flag too, until any attempt has failed, and so has the probe that a gateway starts without a claim during an overload. While a hedge counted as the retry,
a faulty worker could overtake a healthy one whose read took 6 s: 1 of 16 intact titles got 410.

**Cost.** A damaged title starts after 2.3-2.4 s on two idle workers, against 2.0 s on one. It took 3.7-3.9 s while the first probe ran to its end.
If a probe is hedged before it reaches the damage, the retry also waits for the hedge.
After 2 s without a result or a slot on another worker, the first one can take the retry. While it could not, a tester (a model) measured a start of 44 s for a damaged title
beside a worker with hung reads. That then took 2.2 to 4.2 s, against 2.3 to 3.0 s while a hedge counted as the retry.

**Second fix.** A hedge could still publish after 3.5 s, so with the read of 6 s, 1 of 16 titles got 410. A hedge now goes to a third worker if one can take it.
Otherwise the worker that lacked the chunk waits for the running probe, until its worker reports a stalled source, which takes 5 s, or for 10 s.
With mock S3 that answers 404 to one worker and delays each read of the others by 2 s, 6 of 6 titles got 410 on two workers and 2 of 3 on three. Now none does, and they
start after the slow probe's 11.5 s. The cost is the wait of a damaged title on two workers of which one hangs: 3.7 to 6.9 s instead of 4.0 to 5.5 s, in three starts each.

**Third fix.** Each of those timeouts let one worker's report publish a write-once object, so they are gone. A probe may be incomplete only after another worker's probe was,
or if the scheduler knows no other worker. Two more ways came to light: any earlier failure, such as a reset connection, counted as the first finding, and so did a second
worker that took no claims for a moment. The price is the 44 s above, for a title that is damaged *and* whose only other worker hangs. If that worker keeps failing, viewers
get `source_unavailable` until it recovers or is stopped. I chose that over 410 for intact titles, which needs only one fault.

**Fourth fix.** On real workers that price had no bound: beside one worker whose S3 requests hung, a damaged title answered 503 or 502 for all 100 s of a test.
The first worker now publishes after 30 s, if each other one is stalled, overdue, failing or silent. A 410 for an intact title then needs two faults at once, one of them
for 30 s. A worker that is only busy is still awaited without a timeout (`TestAHungProbeBlocksAnIncompleteHedgeForThirtySeconds`, `TestAnIncompletePassWaitsForABusyWorkerWithoutATimeout`).

**Tests.** `TestAnIncompleteProbeNeedsASecondWorker`, `TestAnIncompleteHedgeOfAProbeNeedsASecondWorker`, `TestProbeWithoutAClaimStopsAtAMissingChunk`,
`TestAnIncompleteHedgeDoesNotOvertakeAVerySlowProbe`, `TestAnIncompleteProbeDoesNotHedgeItsSlowRetry`, `TestAThirdWorkerReplacesAnIncompleteHedge`,
`TestAnIncompleteProbeWaitsForAWorkerThatTakesNoClaims` and `TestAnotherErrorDoesNotConfirmAnIncompleteProbe`. Two tests that required the timeouts were deleted.
