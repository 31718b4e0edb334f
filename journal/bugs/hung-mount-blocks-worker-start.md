# A hung mount kept workers with `--identity` from starting

- **Found by** an independent tester (a model) of sources.
- **Symptom:** no cluster after 90 s.
- **Cause:** the key check's listing ignored its timeout.
- **Fix:** calls of a directory now end: see [the guard](hung-mount-blocks-workers.md).
- **Cost:** that of the guard.
- **Test:** the tests of the guard. A real FUSE mount was tried by script only.
