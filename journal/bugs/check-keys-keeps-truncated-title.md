# `onboard --check-keys` kept a manifest that lacked later chunks

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** a run during a copy recorded two of six chunks of varying sizes. After the copy, `--check-keys` skipped the title and exited with 0.
- **Cause:** it compared only the chunks of the manifest with the listing.
- **Fix:** it replaces a manifest whose directory has more chunks with its pattern of names, unless `seal` wrote them,
  or they follow the remainder of a split at one size. Without that exception, a tester (a model) saw leftover chunks of a longer cut appended.
- **Rejected:** refusing a last chunk that is larger than the others. `split -n` can write one, and docs/chunks.md accepts it.
- **Cost:** no further request.
- **Test:** `TestManifestWithoutTheLaterChunksIsReplaced`, `TestManifestWithoutTheFirstChunkLacksListedChunks`.
