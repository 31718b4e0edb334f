# Following `seal`'s advice dropped the cluster's own key

- **Found by** an independent tester (a model) of the fixes to the source commands.
- **Symptom:** after the refusal to drop an escrow key, `--recipient ESCROW` left a title that only that key opened.
- **Cause:** a regression of the escrow check: its message came from `rekey`, where `--recipient` adds to the first identity. In
  `seal`, `manifest` and `onboard` it replaces it.
- **Fix:** the message names the cluster's key too. Listed recipients are refused if an identity opens the old file, none is among
  them, and they do not outnumber its other recipients.
- **Cost:** none.
- **Test:** `TestDestructiveCommandsLoseNoTitleOrKey/seal/unreadable/other_recipient` in e2e.
