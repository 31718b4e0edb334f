# One worker that lacked a chunk published an incomplete probe

**Found by** an independent tester (a model) of the core.

**Symptom.** S3 answered 404 for the last chunks to one of three workers. Viewers of up to 9 of 24 intact titles got 410 during playback.

**Cause.** A probe around a missing chunk succeeds, so no second worker confirmed the damage. The first job on another worker superseded the version.

**Fix.** If another worker takes claims, the first claim of a probe has `NeedsCompleteProbe`, and fails at a missing or damaged chunk. The retry publishes
whatever it can read. Its success does not count against the first worker.

**Cost.** A damaged title is probed twice: one that started in about 2 s takes 3.4-3.7 s on two idle workers.
After 2 s without a slot on another worker, the first one can take the retry.
A hedge counts as the retry: while it had the flag too, a tester (a model) measured a start of 5.3 s instead of 1.9 s. So a hedge that lacks a chunk
and overtakes the first claim still publishes an incomplete probe.

**Tests.** `TestAnIncompleteProbeNeedsASecondWorker`, `TestTheHedgeOfAProbeMayBeIncomplete`.
`damaged_title_starts_late` in e2e/knownbugs shows the late start.
