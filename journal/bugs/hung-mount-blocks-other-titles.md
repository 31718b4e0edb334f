# A hung mount stopped the titles of healthy directories

- **Found by** an independent tester (a model) of clients.
- **Symptom:** a new title answered 503, and a deleted one was still served after 62 s.
- **Cause:** each retry blocked another call, with its permit.
- **Fix:** calls of a directory now end: see [the guard](hung-mount-blocks-workers.md).
- **Cost:** that of the guard.
- **Test:** the tests of the guard. A real FUSE mount was tried by script only.
