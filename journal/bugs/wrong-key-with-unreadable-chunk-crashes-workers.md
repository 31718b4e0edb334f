# One title crashed every worker

- **Found by** an independent tester (a model) of suspected bugs from reading the code.
- **Symptom:** a title with a wrong AES key and an archived last chunk made 3 of 3 workers panic.
- **Cause:** `Chunk.readPrefix` sliced the result of a failed read, for chunks with an ETag.
- **Fix:** it returns the error first.
- **Cost:** none.
- **Test:** `TestUnreadableChunkWithAnETagFailsOnlyItsTitle` in internal/source/onboard.

The original reproduction fails in its set-up, which needs `onboard` to exit 0 for a wrong AES key. That is refused since the last chunk is
authenticated. Its replacement onboards the right key and then writes a wrong one into the manifest, with the same checks. It shows the
bug on 97a6821 and passes now, and its control passes on both. Another tester (a model) found it as strict as the original.
