# Title lists hung, and each kept a thread

- **Found by** an independent tester (a model) of clients.
- **Symptom:** no response in 20 s, and 710 threads after 700 requests.
- **Cause:** the listing ignored its context.
- **Fix:** calls of a directory now end: see [the guard](hung-mount-blocks-workers.md).
- **Cost:** that of the guard.
- **Test:** the tests of the guard. A real FUSE mount was tried by script only.
