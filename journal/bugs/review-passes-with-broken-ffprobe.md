# A broken ffprobe passed the review

Found by an independent tester (a model) of suspected bugs. After an upgrade from f3079a9, four silent segments stayed in their version.

**Cause.** `findDroppedAudio` took exit status 127 for damage, and reviews ran outside the self-test.

**Fix.** The runner now [diagnoses each failed process](probe-ignores-broken-ffprobe.md), so the review fails and is repeated.

**Cost.** None.

**Test.** `TestBrokenFFprobeFailsProbesEncodesAndReviews`.
