# `onboard` accepted a half-copied chunk that had its final size

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** the manifest recorded a tag of zeros. After the copy, the chunk was unreadable, and `--check-keys` skipped the title with exit 0.
- **Cause:** only a chunk's size showed a partial copy.
- **Fix:** both commands authenticate a chunk whose tag ends with four zeros, or whose nonce is zero while that of another is not.
- **Cost:** one more chunk read for a title whose nonces count from zero.
- **Test:** `TestPreallocatedChunkIsRefusedAndItsManifestRepaired` in internal/source/onboard.
