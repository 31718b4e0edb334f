# One failed source disk stopped all newcomers to originals

**Found by** an independent tester (a model), with 40 viewers on a disk that then hung or was unmounted.

**Symptom.** No newcomer to an original on a healthy disk started within 30 s.

**Cause.** A refused call stays open in the gateway's meter, whatever its title. The retries of those viewers kept its window full.

**Fix.** The calls of a title that has had no answer for 3 s are no load, unless such titles keep recovering. The newcomers then started within 0.1 s.

**Failed attempt and cost.** Without that exception, a throttled source got 112 viewers instead of about 70. It now gets about 80: see [the design](../stalled-titles.md).
Newcomers can still wait for about 5 s after a disk fails. During an outage of the whole source, they are no longer held back for its whole length.

**Tests.** `TestRefusedCallsLimitNewcomersOnlyIfTheirTitlesAlsoGetAnswers`, `TestAThrottledSourceThatAnswersEachTitleRarelyLimitsNewcomers`.
