# Store nodes neither stopped nor started while the cold tier hung

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** no exit within 15 s, and no start after SIGKILL.
- **Cause:** the tier's calls ignored their context, and the check of its location had no timeout.
- **Fix:** calls of a directory now end: see [the guard](hung-mount-blocks-workers.md).
  At first the guard left out stores with strict listings, which the tier has, so the nodes still did not exit.
- **Cost:** that of the guard.
- **Test:** the tests of the guard. A real FUSE mount was tried by script only.
