# A load just above the capacity delayed playing viewers (partly open)

- **Found by** runs on machines: `linear-arrivals` at the workers' real capacity had 2,039 late waits of 11,237, and 0.89% rebuffering.
- **Symptom:** simulated at 105% on 50 `resident` workers, 20 traces had 3,858 late waits, and up to 1% rebuffering.
- **Cause:** the admitted sessions fitted, but only in runs. Without slack, each claim had one segment and paid its own read, so the slack never returned.
- **Fix:** while the charges exceed 92% of the slots, a look-ahead run aims at 3 segments or more. The same traces have 33 late waits, and
  up to 0.004% rebuffering. It was not measured on machines.
- **Failed attempts,** on 8 traces with 1,204 late waits: longer must runs while the queue lags left 365, and the grace of an overload 1,157.
- **Cost:** a seek at that load can discard a longer run. Not measured.
- **Second cause:** at 109%, a peak that was admitted whole never counted as an overload, because nobody waited. The rules for a short burst then applied
  without end: a third of the slot time went to parts, and none to runs.
- **Second fix:** charges above 92% count as an overload once the must work of 30 s exceeds 92% too, and must runs then aim at 3 segments. 60 traces at 109%
  rebuffer 0.09% instead of 0.82%, and the worst 1.1% instead of 5.0%. On 12 traces, only ending the burst rules left 0.57% of 0.95%. Runs of 5 gained nothing.
- **Open:** 11 of those 60 traces rebuffer over 0.1%, instead of 16. The ledger admits up to 106% of its estimates, because P4 covers
  a short peak, which looks the same at first. [admission-ledger](../admission-ledger.md) has both alternatives.
  `TestAnAdmittedPeakThatLastsDoesNotStallPlayingViewers` is expected to fail.
- **Tests:** `TestMildOverloadDoesNotStallPlayingViewers` and `TestALastingPeakWastesNoCapacityOnPartsAndSingleSegments` in internal/bench/policy.
