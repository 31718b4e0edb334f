# Stock players without CMCD are late below 90% load (open)

- **Found by** a simulation: `trace scatter --peak-load 0.89 --workers 100 --seconds 200 --seed 41` under `simulate --stock`.
- **Symptom:** 1,323 late waits of up to 10.9 s, and 2.5% rebuffering. With `--cmcd` there are 8, of up to 4.9 s, and 0.06%.
- **Cause:** requests show neither a rate above 1 nor a skip within the buffer, so the gateway does not know the must window.
- **Attempts:** no new one. [stock-players](stock-players.md) has over 20; those that end the stalls take seeks to 11 s.
- **Test:** `TestNoSegmentOfAStockPlayerWithoutCMCDIsLateBelowCapacity` in internal/bench/policy, expected to fail.
