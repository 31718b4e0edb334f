# A second recipient cannot simply be dropped

- **Found by** an independent tester (a model) of the operator's tools, as a change since 97a6821.
- **Symptom:** `seal --force -i OLD -r NEW` refuses to replace a file that has two recipients. `rekey` drops a lost recipient only if another key takes its place.
- **Cause:** an age header does not name its recipients. Neither command can be told from one that
  [forgets the cluster's key](seal-recipient-remedy-drops-cluster-key.md) or [an escrow key](rekey-drops-escrow-recipient.md).
- **Attempt:** `rekey` took a `--recipient` list with the new key itself as complete. That drops an escrow key by mistake, which
  `TestDestructiveCommandsLoseNoTitleOrKey/rekey/unreadable/other_recipient` forbids, so it was undone.
- **Result:** the refusals stay. The error of `seal` names two ways that work, and docs/security.md the one for `rekey`.
