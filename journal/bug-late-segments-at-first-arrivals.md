# Segments are late while all viewers arrive (open)

- **Found by** the runs of [reference-archive](reference-archive.md): 1 to 7 late waits in the first 15 s, on 100 workers at 89% load.
- **Symptom:** simulated `scatter` on `resident` workers has 4 such waits in each of two traces.
- **Cause:** about 60 plays in 5 s fill all slots before their titles are timed. Encodes then take up to twice their estimate, and no slot is free for a part or a hedge.
- **Attempts:** no new one. [taking-over-parts](taking-over-parts.md) has the policies that did not remove them.
- **Test:** `TestNoSegmentIsLateWhileAllViewersArrive` in internal/bench/policy, expected to fail.
