# One archived chunk crashed `onboard --check-keys`

- **Found by** an independent tester (a model) of suspected bugs from reading the code.
- **Symptom:** a panic, exit 2, and no manifest for the other titles.
- **Cause:** `Chunk.readPrefix` sliced the result of a failed read, for chunks with an ETag.
- **Fix:** it returns the error first.
- **Cost:** none.
- **Test:** `TestUnreadableChunkWithAnETagFailsOnlyItsTitle` in internal/source/onboard.
