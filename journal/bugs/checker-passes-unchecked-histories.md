# The checker passed histories in which it had checked nothing

**Found by** a review (by a model) of the tests.

| Gap | Now | A history that is rejected |
|---|---|---|
| One peak above 0.9 load turned off P4 and P6 | Only the 30 s above it and their backlog are exempt from P4. There, P6 needs some encode to end within 10 s | TestOverloadExcusesOnlyItsOwnWaits, TestSchedulingMustResumeUnderOverload |
| A history without an audit passed | It fails, as does an audit that left out a ready segment | TestHistoryNeedsACompleteAudit |
| A failed fetch of a ready segment was no violation | It violates P1, unless the store is out, a gateway is faulty, or a store fault overlaps a repair | TestReadySegmentMayFailOnlyInAnOutageOrOnAFaultyGateway |
| A fault of any two workers was an outage | It is one only if the rest is above 90% load | TestLossOfWorkersIsAnOutageOnlyAboveThePromisedLoad |
| CI judged neither P4 nor P6 | Two runs do, beside no test that runs ffmpeg or a browser | TestTimingPromisesHoldUnderFaults |

**Why the chaos runs missed the partial faults of a store node.** A one-way cut dropped all packets of one direction, which ends TCP in both.
Only syncs stalled, never reads. No node changed its address. Random faults last at most 6 s, and a gateway holds a request for 8 s, so
a blocked publish showed only as a late wait, which CI did not judge.

The scenario `partial-faults` adds these. With seed 1, 97a6821 had 66 late waits of 938, of up to 12 s, and this code none of 1,067.
With CI's `--seed 12 --workers 3`, on three cores, 97a6821 had 132 of 900.
The scenario `hung-source` [also fails on 97a6821](status-hides-stalled-source.md).

**Cost.** About 80 s of CI. `check` now exits with 1 without an audit.
