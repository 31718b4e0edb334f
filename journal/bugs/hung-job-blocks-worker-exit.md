# A blocked job kept a worker from exiting

- **Found by** an independent tester (a model) of suspected bugs from reading the code.
- **Symptom:** it still ran 30 s after SIGTERM.
- **Cause:** the read ignored its cancelled context.
- **Fix:** calls of a directory now end: see [the guard](hung-mount-blocks-workers.md).
- **Cost:** that of the guard.
- **Test:** the tests of the guard. A real FUSE mount was tried by script only.
