# `rekey --recipient` exited 0 and added no recipient

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** the remedy for a dropped escrow key skipped every manifest, and that key still opened none.
- **Cause:** a manifest that the current key opened counted as finished.
- **Fix:** it is also rewritten if it lacks a recipient that `--identity` has, or has fewer of the others. Its version stays.
- **Failed attempt:** comparing the totals. 97a6821 wrote a key twice if `--recipient` repeated it.
- **Fault of the fix,** found by an independent tester (a model): two new recipients replaced an existing one. Such a manifest now fails unless
  `--identity` has all its recipients.
- **Cost:** more key agreements for each manifest; not measured. age headers do not name their recipients, so a manifest with as many other ones is still skipped. Single age files are never rewritten.
- **Test:** `TestRekeyAddsARecipientToAManifestOfTheCurrentKey` in e2e.
- **Open:** `rekey -r NEW` exits with 0 and skips a manifest under the new key that has one other, unknown recipient. Without that secret key, the header
  looks like the result of the same command. A refusal would break a repeated `rekey -r ESCROW`, and a rewrite would drop the unknown recipient.
  A fix needs a record of the recipients, which changes the format; it was not attempted. With that key in both `--identity` and `--recipient`, NEW is added.
  `TestRekeySucceedsOnlyIfTheAddedRecipientOpensTheManifest` in e2e is expected to fail.
