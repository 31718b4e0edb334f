# Viewers who raised their rate stalled everybody

- **Found by** the developers (models), in [admission-real-video](../admission-real-video.md).
- **Symptom:** simulated on 20 workers, 20 of 32 viewers doubled their rate, and the other 12 rebuffered 15%. A switch to 1080p did the same.
  Above 150% load the others were suspended, and rebuffered 87%.
- **Cause:** an admission covered any later rate or rendition, and the must work of all playing viewers had one rank.
- **Fix:** an admission covers an increase only after it has fitted for 3 s, below 92% load. Until then, while the admitted sessions exceed the capacity,
  that session's claims are urgent only at the admitted pace, and are not split. Such sessions are also the first to be suspended.
- **Result:** the others have no stall in those three cases. On a running cluster of 3 workers at 132% load, with the fake encoder, 5 viewers beside 7 faster ones
  had 14.5% rebuffering and 112 late waits before, and none after (one run each).
- **Cost:** the faster viewers of the first case rebuffer 26% instead of 17%. Of 120 `arrivals` traces on 3 workers, 13 rebuffer over 1% as before (5 of the first 12 instead of 4), with a mean of 0.48% instead of 0.46%.
- **Regression,** found by repeating the traces of [bug-mild-overload](mild-overload.md): if a request preceded a session's first statement, its initial rate counted
  as an increase. They rebuffered 0.26% instead of 0.10%. The admitted pace now follows the session until it has played.
- **Limits:** a session that moves to another scheduler is admitted there at its current rate. Where the cluster was already full before 30 of 36 viewers
  doubled their rate (`resident`), the others still rebuffer 1%, instead of 90%.
- **Test:** `TestViewersWhoRaiseTheirRateStallNobodyElse` in internal/bench/policy.
