# Segments are late while all viewers arrive (open)

- **Found by** the runs of [reference-archive](../reference-archive.md): 1 to 7 late waits in the first 15 s, on 100 workers at 89% load.
- **Symptom:** simulated `scatter` on `resident` workers has 4 such waits in each of two traces.
- **Cause:** about 60 plays in 5 s fill all slots before their titles are timed. Encodes then take up to twice their estimate, and no slot is free for a part or a hedge.
- **Failed attempts,** beside those in [taking-over-parts](../taking-over-parts.md), on 20 traces with 25 such waits: longer look-ahead runs left 15. Also splitting
  every must claim for its deadline left 3, but took rebuffering at 105% load to 7.6%. On 8 traces, earlier hedges left 1 of 7, but raised the later misses from 27 to 39.
- **Partial fix:** [splitting costly segments](costly-segments-run-whole.md) left 27 of 46 such waits in 32 traces.
- **Test:** `TestNoSegmentIsLateWhileAllViewersArrive` in internal/bench/policy, expected to fail.
