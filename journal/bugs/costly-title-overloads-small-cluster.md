# A costly title overloaded a small cluster

- **Found by** the simulations for [bug-endless-wait-at-75-percent](endless-wait-at-75-percent.md), whose fix caused it.
- **Symptom:** on 3 workers with `--hardware ffmpeg`, 4 of 60 traces of `linear-arrivals` at 150% rebuffered 6 to 12%.
- **Cause:** a title that cost over twice its estimate was admitted as a load that P4 covers. Its first encode corrected the charge,
  but the session then had video, and could no longer be revoked.
- **Fix:** the overrun of a title's first encode counts toward that load while the encode runs, and for 30 s after its cancellation.
  Beyond four times the estimate it counts as a stalled source, and is ignored.
- **Cost:** the revoked encode is wasted. Nothing here was measured on machines.
- **Tests:** `TestATitleThatCostsFarMoreThanItsEstimateDoesNotOverloadASmallCluster` and, against the failed attempts,
  `TestFastArrivalsAreNotLateOnASmallClusterWithPreroll` in internal/bench/policy.

| Variant, on the 60 traces | Mean rebuffering | Worst | Late cases, of 18 with equal costs below 90% load |
|---|---|---|---|
| Before | 0.68% | 11.7% | Not run |
| Admissions of the last 3 s count three times | 0.49% | 11.7% | Not run |
| All reserves must fit while another session has one | 0.01% | 0.6% | **3, with waits of up to 36 s** |
| The same, only until a scheduler has timed two titles | 0.39% | 11.7% | Not run |
| **The overrun (chosen)** | 0.01% | 0.6% | 0 |
