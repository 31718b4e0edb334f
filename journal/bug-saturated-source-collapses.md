# Open: probes collapse on a saturated S3 source

- **Found by** a developer (a model), in a repetition of a [known miss](bug-known-limits-of-timing.md). It is a regression since 97a6821.
- **Symptom:** one worker with three slots got 30 new titles in AES-GCM chunks of 64 MiB within 10 s, from `serve-objects` at 300 MB/s. Clients repeated their requests.
  28 titles still answered `busy` after 15 s, and in a longer run at least one after 60 s. 97a6821 served all within 9.4 s, 24 of them late. With one title every 1.3 s, none of 15 is late.
- **Cause:** the worker reported stalled reads, which [free their slots](bug-stalled-source-holds-all-slots.md), and had 535 range requests in progress. By reading the code,
  each then gets less than the 2 MB/s that its timeout assumes, and starts again.
- **No fix was tried.** Candidates: extend the timeout while bytes arrive, or count no read as stalled while the source delivers bytes.
- **Test:** `TestSlowResponseThatKeepsArrivingIsNotRestarted` is expected to fail. It covers only the timeout.
