# A load just above the capacity delays playing viewers (open)

- **Found by** runs on machines: `linear-arrivals` at the workers' real capacity had 2,039 late waits of 11,237, and 0.89% rebuffering.
- **Symptom:** simulated at 105% on 50 `resident` workers, one trace has 860 late waits of 6,184, and 1% rebuffering. At 115% nobody rebuffers.
- **Cause:** the ledger admits up to 106%, because P4 covers a short peak, which looks the same at first. If nobody leaves, the excess stays.
- **Attempts:** no new one. [admission-ledger](admission-ledger.md) has both alternatives: without that rule a short peak has 35 late waits,
  and suspending from 106% raised rebuffering from 0.5% to 6%.
- **Test:** `TestMildOverloadDoesNotStallPlayingViewers` in internal/bench/policy, expected to fail.
