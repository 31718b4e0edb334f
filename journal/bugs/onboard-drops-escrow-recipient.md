# `onboard` dropped an escrow recipient

- **Found by** an independent tester (a model) of suspected bugs from reading the code.
- **Symptom:** after `onboard --check-keys` replaced a manifest, the escrow key no longer opened it.
- **Cause:** only `rekey` looked at the recipients of a replaced file.
- **Fix:** without `--recipient`, `onboard`, `manifest` and `seal` refuse to replace a file with several recipients, of which
  `--identity` lacks one.
- **Cost:** one read for each replaced file.
- **Test:** `TestDestructiveCommandsLoseNoTitleOrKey/onboard/unreadable/other_recipient` in e2e. `manifest` and `seal` have the
  same case.

The original reproduction fails in its set-up, which needs `onboard` to exit 0 for a wrong AES key. That is refused since the last chunk is
authenticated. Its replacement onboards the right key and then writes a wrong one into the manifest, with the same checks. It shows the
bug on 97a6821 and passes now, and its control passes on both. Another tester (a model) found it as strict as the original.
