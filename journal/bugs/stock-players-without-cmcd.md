# Stock players without CMCD are late below 90% load (open)

- **Found by** a simulation: `trace scatter --peak-load 0.89 --workers 100 --seconds 200 --seed 41` under `simulate --stock`.
- **Symptom:** 1,323 late waits of up to 10.9 s, and 2.5% rebuffering. With `--cmcd` there are 8, of up to 4.9 s, and 0.06%.
- **Cause:** requests show neither a rate above 1 nor a skip within the buffer, so the gateway does not know the must window.
- **Attempts:** [stock-players](../stock-players.md) has over 20, and a bound; those that end the stalls take seeks to 11 s. The table has further ones,
  which rank every player at a minimum rate. The ledger charges that rate too, so stalls become waits for admission.
- **Test:** `TestNoSegmentOfAStockPlayerWithoutCMCDIsLateBelowCapacity` in internal/bench/policy, expected to fail.

| Minimum rate, four traces | Load 0.89: late waits | Longest, s | Rebuffering | Load 0.70: late waits | Longest, s | Rebuffering |
|---|---|---|---|---|---|---|
| **1 (kept)** | 4,421 | 17 | 2.2% | 2,027 | 14 | 0.81% |
| 1.25 | 6,143 | 10 | 2.4% | 2,139 | 12 | 0.72% |
| 1.5 | 5,738 | 82 | 1.9% | 2,069 | 9 | 0.73% |
| 2 | 4,170 | 135 | 0.36% | 2,238 | 95 | 0.27% |
| 2, with one soon segment | 4,812 | 133 | 0.15% | 2,927 | 90 | 0.15% |
