# A ready original answered `busy` on a gateway without workers

- **Found by** an independent tester (a model) of the core.
- **Symptom:** after another gateway had made the segment ready, 8 of 8 requests answered `busy` after 8 s.
- **Cause:** they joined a shared fetch that still waited for a worker, and kept it alive.
- **Fix:** the fetch abandons its remux 0.5 to 1 s after the segment is ready, and reads the store. In one rerun, all 8 got 200.
- **Cost:** one goroutine and timer for each first remux. If only a digest is stored, an abandoned remux is repeated.
- **Test:** `TestReadyOriginalIsReadDespiteAStuckRemux`.
