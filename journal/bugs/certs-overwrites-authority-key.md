# `certs` overwrote the key of an authority

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** with `ca.key` but no `ca.crt`, it replaced the key and exited 0. Two first runs could create two authorities, and a
  `ca.crt` with two authorities reached the nodes with one.
- **Cause:** it tested only for `ca.crt`, without a lock, and copied only the first certificate.
- **Fix:** it locks the directory, refuses a key without its certificate, and copies all certificates. Signing a new certificate
  with the existing key was tried first, but running nodes would not trust it if the lost one had another subject.
- **Cost:** after a crash between the two writes of the first run, `ca.key` must be removed by hand.
- **Test:** `TestDestructiveCommandsLoseNoTitleOrKey/certs` in e2e.
