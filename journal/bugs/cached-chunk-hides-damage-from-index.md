# `index` could not report a deleted chunk that the worker had cached

- **Found by** a tester (a model).
- **Symptom:** after a minute of retries, `failed` with "the chunks changed during the probe", and `is_indexed` stayed true.
- **Cause:** the sequential read bypasses the caches, and missed the chunk. The search for the ends of the gap then found it in the cache of ciphertext.
- **Fix:** no read of a pass takes cached ciphertext, and that search has a private block cache.
- **Failed attempt:** a private block cache of 32 MiB for the whole pass. It read 295 MB of a fragmented MP4 of 81 MB, where the test allows 139 MB.
  The verdict comes from the sequential read, so the other reads can share the block cache.
- **Cost:** the reads outside the sequential one go to the archive even if the worker holds their ciphertext.
- **Test:** `TestKnownLifecyclesKeepTheInvariants/cached_chunk`.
