# A title with a manifest in both trees was listed twice

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** `/v1/titles` had two identical entries.
- **Cause:** both the chunk directory and the manifest in the source produced the name.
- **Fix:** the manifest in the source is skipped if the chunk directory stands for it.
- **Cost:** with `--manifests`, one more request for each manifest in the source.
- **Test:** `TestManifestInBothTreesIsListedOnce` in internal/source/archive.
