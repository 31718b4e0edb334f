# A hung revocation file raised no fault

- **Found by** an independent tester (a model).
- **Symptoms:** while the mount of `--revoked-tokens` hung, a newly revoked token got 200, and status was healthy.
- **Cause:** the fault was set only after a read had returned.
- **Fix:** the fault follows from the age of the last read. A read that hangs for 5 s is abandoned, and the path is opened again, so a replaced mount is noticed. The timeout doubles,
  because each hung read keeps a thread. The one wait for an outdated list now ends at the request's deadline, so nginx does not take it for a silent gateway.
- **Limit:** tokens keep working while the file hangs. Refusing all of them would let one mount stop every viewer.
- **Tests:** `TestHungRevocationFileIsAFaultUntilItIsReplaced`.
