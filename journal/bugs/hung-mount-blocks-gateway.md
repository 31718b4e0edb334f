# A hung mount cut a gateway off from the whole source

- **Found by** an independent tester (a model) of sources.
- **Symptom:** healthy titles gave 503, and a deleted one 200, even after `umount -l`.
- **Cause:** each blocked call kept one of 512 permits.
- **Fix:** calls of a directory now end: see [the guard](hung-mount-blocks-workers.md).
- **Cost:** that of the guard.
- **Test:** the tests of the guard. A real FUSE mount was tried by script only.
