# A stalled disk under `--access-log` blocked the gateway

- **Found by** an independent tester (a model) of the core.
- **Symptom:** with the log's file system frozen, playlists and demand statements got no response, and status was `healthy`.
- **Cause:** each handler took the mutex that a flush held during its write.
- **Fix:** handlers only append to memory. Beyond 16 MiB, lines are dropped, counted and reported on standard error. The last flush has a timeout of 2 s.
- **Cost:** those lines. The kernel keeps the process until its blocked write returns.
- **Test:** `TestStalledAccessLogBlocksNeitherRequestsNorTheExit`.
