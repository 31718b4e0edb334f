# One connection reset during a probe shortened a title

Found by an independent tester (a model) of suspected bugs. A 1,200 s FLV without a declared duration was stored as 130 or 140 s.

**Cause.** ffprobe stops silently at a read error, and exits with 0.

**Fix.** That of [the frozen frames](connection-reset-freezes-frames.md), which covers every process that reads through the
proxy.

**Cost.** The probe is repeated.

**Test.** `TestBrokenSourceConnectionIsAnErrorOfTheWorker`.
