# Two `seal --force` runs left a title without its chunks

- **Found by** an independent tester (a model) of sources.
- **Symptom:** both exited 0 in 5 of 6 rounds, and one had deleted the other's chunks.
- **Cause:** each run deleted all chunks that it had listed at its start, and committed unconditionally.
- **Fix:** `Store.Replace` commits only over the revision that was read: with `If-Match` or `If-None-Match` in S3, and under
  `flock` in a directory. The later commit fails. A run deletes only chunks that the replaced manifest lists. After a manifest was
  sent, its chunks are kept even on an error, because the response may have been lost.
- **Cost:** `seal --force` needs to read OUTPUT, and fails if `rekey` rewrote it meanwhile.
- **Test:** `TestDestructiveCommandsLoseNoTitleOrKey/seal/concurrent/replacement` in e2e.
