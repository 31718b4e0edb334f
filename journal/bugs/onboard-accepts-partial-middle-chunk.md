# `onboard` recorded a half-copied middle chunk

- **Found by** an independent tester (a model) of the fixes to the source commands.
- **Symptom:** with `--assume-complete` it exited 0, and so did `--check-keys` after the copy. The intact title answered 422.
- **Cause:** only the last chunk was authenticated or compared.
- **Fix:** every chunk below the usual size is authenticated, and `--check-keys` compares all listed sizes. If no size is usual,
  only `--check-keys` finds it.
- **Cost:** one read for each such chunk.
- **Test:** `TestPartialMiddleChunkIsRefused` in internal/source/onboard.
