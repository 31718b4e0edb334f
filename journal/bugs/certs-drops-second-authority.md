# A renewal dropped a second authority, and a full disk blocked the next `certs`

- **Found by** a developer (a model), from leads of an independent tester (a model).
- **Symptom:** `certs` removed an authority that had been added to `DIR/NAME/ca.crt` for a rotation. With one free block, a first run left `ca.key`
  without `ca.crt`, which later runs refused.
- **Cause:** the node's file was overwritten with `DIR/ca.crt`. The authority's key is written before its certificate.
- **Fix:** a renewal keeps added authorities, and says so. It marks those that it copies from `DIR/ca.crt` with a comment, so a removal there still ends
  their trust. A new authority replaces all. A key whose certificate could not be written is removed.
- **Cost:** a second authority that an earlier release copied has no comment, so it stays until it is removed from the node's file too.
- **Test:** `TestRenewalKeepsOnlyAuthoritiesAddedToTheNode` in internal/credential/pki, `TestCertsSucceedsAfterAFullDisk` in e2e.

`keygen`, also with `--add` and `--promote`, and `seal --force` of both formats were tried on a full tmpfs too. Each failure exited with 1 and kept the
earlier files, and its repetition succeeded. A `seal` that cannot write its manifest leaves its new chunks.
