# `rekey` missed a title that moved during its run

- **Found by** an independent tester (a model) of the fixes to the source commands.
- **Symptom:** exit 0, with a title under the old key in a directory that had already been listed.
- **Cause:** one pass has no snapshot.
- **Fix:** a pass that rewrites is followed by another, up to four. A title that moves during the last pass can still be missed,
  so docs/security.md says to move none.
- **Cost:** a second pass of reads; not measured.
- **Test:** `TestDestructiveCommandsLoseNoTitleOrKey/rekey/concurrent/move` in e2e.
