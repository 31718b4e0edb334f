# Stalled readers drove a gateway to 4.4 GB

- **Found by** a model that read the journal's limits, and repeated on the real programs.
- **Symptom:** four bursts of 400 clients that stopped reading 5 MB segments gave a peak of 4,368 MiB, with a cache of 16 MiB and a send
  budget of 2 GiB.
- **Cause:** the budget held, but the collector allowed as much garbage as the live heap outside the cache. Without a cgroup limit, the
  budget also ignored the machine's memory.
- **Fix:** the collector's pacing counts the segments being sent like cached ones, and the budget is at most a quarter of the machine's
  memory. The same bursts peak at 2,651 MiB, and another request waited at most 0.13 s.
- **Cost:** more frequent collections while much is being sent; not measured.
- **Test:** `TestSegmentsBeingSentPermitLittleGarbage` in internal/gateway.
