# A rotation with `--recipient B` removed the escrow key A

- **Found by** independent testers (models) of the fixes to `rekey`, as a lead.
- **Symptom:** `rekey` exited with 0, and A opened no manifest, although `--recipient` is documented as adding a key.
- **Cause:** the guard compared the numbers of recipients, so that another key could replace a lost one.
- **Fix:** a rotation removes only the stanzas that a retired identity opens. It refuses a manifest with the fingerprint of an unlisted
  recipient, and keeps the stanzas without a fingerprint. Removing a recipient without its secret key needs `--drop-other-recipients`.
- **Cost:** a manifest of 97a6821 with an escrow key keeps its file key, and gets a second stanza for that escrow key, once.
- **Tests:** `TestRotationWithAnotherRecipientKeepsAnEscrowKeyWithoutFingerprint`, and `TestRekeySucceedsOnlyIfTheAddedRecipientOpensTheManifest` in e2e.
