# A rolling upgrade stored wrong segments that no review removed

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After all nodes were upgraded, 7 and 14 of 60 chained Ogg titles played silence or another time.

**Cause.** A worker of 97a6821 encoded from the manifest of a new worker, and ignored its new fields. That manifest had the current revision, so it got no review.
An old worker could also encode a title after its review.

**Fix.** Workers state their probe revision, and schedulers tell them the lowest. An old scheduler tells nothing, which counts as an old worker. Until 5 s after the
last such report, a worker answers reviews with `busy`, and stores its probes as provisional, with revision 2. Their review also ends a version whose probe has a
field that old workers ignore. So nodes can be upgraded in any order.

**Rejected.** Another manifest format: old gateways would refuse every new title, and titles that were reviewed early would stay wrong.

**Cost.** Two optional protocol fields. Titles that are first played during the upgrade get a review. Until it ends, old workers produce the output of their release.

**Tests.** `TestProbeBesideOlderWorkersAwaitsAReviewAfterTheirUpgrade`, `TestReviewOfAProvisionalProbeFindsFieldsThatOlderWorkersIgnore`.
