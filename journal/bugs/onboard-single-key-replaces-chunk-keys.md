# `onboard --force` replaced the right keys of chunks with one key

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** with only the last chunk's key, `--force` exited 0, and the other chunks no longer decrypted. `--check-keys` with all keys skipped the title.
- **Cause:** both checks ended early if one side had a single key.
- **Fix:** they compare old and new keys in every case. Where one key replaces another in a run of chunks, both ends of the run are authenticated.
- **Cost:** `--force` reads the old manifest, and one more chunk if the key changes. `--check-keys` asks for the keys of every GCM title.
- **Test:** `TestOneKeyNeverReplacesTheRightKeysOfChunks` in internal/source/onboard.
