# `rekey` restored an old manifest over a newer one

- **Found by** an independent tester (a model) of sources.
- **Symptom:** a PUT that was repeated after a 503 undid a `seal --force`, which had deleted the old chunks. Both exited 0.
- **Cause:** the revision was checked before an unconditional PUT.
- **Fix:** `Store.Replace` commits only over the revision that was read: with `If-Match` or `If-None-Match` in S3, and under
  `flock` in a directory. `rekey` then reads the manifest again, up to three times. The condition uses the ETag, not the revision
  in the stanza. A server that ignores or refuses the headers gets a comparison just before the commit.
- **Cost:** none in requests. In a directory, a lock file is created and removed for each commit.
- **Test:** `TestDestructiveCommandsLoseNoTitleOrKey/rekey/concurrent/replacement` in e2e.
  `TestReplaceSendsItsConditionWithTheCommit` in internal/source/objectstore.

minio-go's `PutObject` drops the headers from the request that completes a multipart upload, so `Replace` uploads the parts
itself.
