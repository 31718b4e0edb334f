# One hung original stopped all originals

- **Found by** an independent tester (a model) of suspected bugs from reading the code.
- **Symptom:** healthy originals answered 503.
- **Cause:** each blocked `Open` kept a remux permit.
- **Fix:** calls of a directory now end: see [the guard](hung-mount-blocks-workers.md).
- **Cost:** that of the guard.
- **Test:** the tests of the guard. A real FUSE mount was tried by script only.
