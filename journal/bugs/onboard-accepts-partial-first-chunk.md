# `onboard` accepted a partial first chunk of two

- **Found by** an independent tester (a model) of the operator's tools, from reading the code.
- **Symptom:** the manifest recorded the partial size, with exit 0.
- **Cause:** a chunk counted as short only against the others before the last, and there were none.
- **Fix:** the first of two chunks is authenticated too.
- **Cost:** one more chunk is read for such a title.
- **Test:** `TestPartialFirstOfTwoChunksIsRefused` in internal/source/onboard.
