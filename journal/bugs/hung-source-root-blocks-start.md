# A node whose source root hung never started

- **Found by** an independent tester (a model) of suspected bugs from reading the code.
- **Symptom:** no answer in 30 s.
- **Cause:** the start waited for a check that only logs, and which now runs on a goroutine. The first reads blocked too.
- **Fix:** calls of a directory now end: see [the guard](hung-mount-blocks-workers.md).
- **Cost:** that of the guard.
- **Test:** the tests of the guard. A real FUSE mount was tried by script only.
