# Concurrent `keygen --add` runs lost a key

- **Found by** an independent tester (a model) of sources.
- **Symptom:** in 9 of 20 rounds both printed a public key, but the file had one new secret key. `--add` also replaced a link with
  a file.
- **Cause:** the read, the change and the rename held no lock.
- **Fix:** `keyfile` resolves links, and holds `flock` on a lock file beside it from the read to the rename. The first
  attempt locked the directory itself, and so waited without end in the data directory of a running `playhead up`.
- **Cost:** none measured.
- **Test:** `TestDestructiveCommandsLoseNoTitleOrKey/keygen/concurrent/addition` in e2e.
