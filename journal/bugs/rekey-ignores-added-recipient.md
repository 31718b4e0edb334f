# `rekey --recipient` exited 0 and added no recipient

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** the remedy for a dropped escrow key skipped every manifest, and that key still opened none.
- **Cause:** a manifest that the current key opened counted as finished.
- **Fix:** it is finished only if each recipient is confirmed: by a key of `--identity`, or by a fingerprint, which manifests with several recipients
  now have in their age header. Otherwise `rekey` wraps the same file key for that recipient and appends the stanza. So it drops no recipient,
  known or not, and refuses nothing. The version stays.
- **Failed attempts:** comparing the totals; 97a6821 wrote a key twice if `--recipient` repeated it. Then comparing the numbers of unknown recipients.
  Independent testers (models) found that two new recipients replaced an existing one, and that `rekey -r NEW` skipped a manifest with one other recipient.
- **Cost:** 50 bytes for each recipient of such a manifest. Whoever knows a public key can see that it is a recipient. A manifest without fingerprints is
  rewritten once, and may then have two stanzas for one key, so the next rotation keeps its file key and its stanzas without fingerprints, and removes only those of the
  retired keys. That file key opens nothing that the old manifest did not disclose. Independent testers (models) showed that assuming a repetition
  dropped an escrow key, and that assuming none refused a complete list of recipients.
  Single age files are never rewritten.
- **Also fixed:** `seal` wrote headers of over 64 KiB, which no node reads. 43 post-quantum recipients suffice. It now fails.
- **Tests:** `TestRekeyAddsARecipientToAManifestOfTheCurrentKey` and `TestRekeySucceedsOnlyIfTheAddedRecipientOpensTheManifest` in e2e,
  `TestRekeyKeepsTheRecipientsOfAManifestWithoutFingerprints`, `TestRotationAcceptsTwoEscrowKeysOfWhichOneWasRepeated`, `TestWriterRejectsAHeaderThatExceedsTheLimitOfReaders`.
