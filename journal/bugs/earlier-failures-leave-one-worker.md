# After an outage, one faulty worker refused an intact original

**Found by** an independent tester (a model), with one of three workers on an incomplete copy of the source.

**Symptom.** A segment that had been requested during an outage of the source got 422 `source_damaged` afterwards, for 3 of 3 titles.
If the one worker hung instead, the segment got 503 for 6 to 15 s after the outage.

**Cause.** A gateway remembered for ever which workers had failed a segment, and excluded them while any other was left. That other one's verdict was then final.

**Fix.** Workers that failed within 10 s are asked last, instead of never. Three more places let one worker decide, and no longer do:

- A second worker that was asked and did not answer counted as none being left. The result is now `busy`.
- A scheduler counted a worker's transient error as the confirmation of another's permanent one. It now asks a further worker, or that one again.
- One worker's damage split a pair permanently. A gateway now allows the split only in a second request, after the damage is confirmed.

**Cost.** The first request for a damaged pair takes up to three more calls. While the only other worker cannot read the source, real damage is reported as that worker's transient error.

**Still possible.** If only one worker is reachable, its verdict is final. Within one request, a worker is not asked twice.

**Tests.** `TestWorkersThatFailedEarlierAreAskedLast`, `TestAWorkerThatDoesNotAnswerConfirmsNoFailure`, `TestATransientFailureDoesNotConfirmAPermanentOne`,
`TestOnlyConfirmedDamageSplitsAPair`, `TestUnconfirmedDamageSplitsNoPair`.
