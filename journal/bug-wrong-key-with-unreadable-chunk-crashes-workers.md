# One title crashed every worker

- **Found by** an independent tester (a model) of leads from reading the code.
- **Symptom:** a title with a wrong AES key and an archived last chunk made 3 of 3 workers panic.
- **Cause:** `Chunk.readPrefix` sliced the result of a failed read, for chunks with an ETag.
- **Fix:** it returns the error first.
- **Cost:** none.
- **Test:** `TestUnreadableChunkWithAnETagFailsOnlyItsTitle` in internal/source/onboard.

The reproduction onboarded a wrong AES key, which is now refused. It now rewrites the manifest with that key, and still shows the
bug on 97a6821.
