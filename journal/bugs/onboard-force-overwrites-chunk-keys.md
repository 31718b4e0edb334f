# `onboard --force` overwrote right chunk keys with wrong ones

- **Found by** an independent tester (a model) of the fixes to the source commands.
- **Symptom:** with one key for each chunk in the order of `ls`, it exited 0, and `--check-keys` passed the result.
- **Cause:** the last chunk proved one key of many.
- **Fix:** `--force` authenticates each chunk whose key it changes, and a new title its middle chunk too. `--check-keys`
  authenticates the first chunk whose key differs from the given one.
- **Cost:** `--force` reads a whole title with own keys if no identity opens its old manifest.
- **Test:** `TestKeysOfChunksInAnotherOrderAreRefusedAndRepaired` in internal/source/onboard.
