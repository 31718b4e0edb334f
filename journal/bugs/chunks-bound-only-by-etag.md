# Chunks from an S3 listing were bound only by their ETags

- **Found by** the project's own journal (source-chunk-manifest.md).
- **Symptom:** with a store that reports one ETag for all chunks, a chunk that was swapped after onboarding was not detected by
  it.
- **Cause:** the ETags were trusted even if they could not tell the chunks apart.
- **Fix:** such a title is onboarded by its chunks' tags, as with `--portable`.
- **Cost:** two requests for each chunk, on such servers.
- **Test:** `TestChunksWithEqualETagsAreBoundByTheirTags` in internal/source/onboard.

No fix exists for a swap before onboarding: chunks under one key without associated data do not record their position, so their
names are the only evidence. With `--associated-data` and `{index}`, such a chunk fails authentication.
