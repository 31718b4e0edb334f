# After an upgrade, an outage served the plaintext of an encrypted title

- **Found by** a tester (a model) of the operator's tools, on real processes.
- **Symptom:** c36299b had seen a plain title become encrypted. After the upgrade, and with the source unreachable, its old URLs answered 200.
- **Cause:** in an outage, `CheckSealing` relied on a marker that c36299b never wrote. No marker was taken for "never encrypted".
- **Fix:** if a plain version has no such marker, and the gateway has not read the file, it lists the title's manifests once. It refuses the
  version if an unreplaced sealed one follows it. Releases before c36299b wrote no replacement markers either, so their order is that of the probes.
- **Same mistake:** a title's first look-up reads its revision and its first bytes concurrently. An encryption between the two left the
  new revision recorded as plain for good. The second look-up now reads those bytes again.
- **Not chosen:** refusing every replaced version withdraws ready segments, and all subtitle versions. Writing the markers at the upgrade needs a
  pass over the whole store, and leaves the titles exposed until it ends.
- **Cost:** one listing for each plain title that a gateway first sees in an outage, and one more small read for each plain title in use.
  If that listing fails too, a replaced plain version answers `busy`. An unreplaced one plays.
- **Tests:** `TestOutageServesNoPlaintextThatAnEarlierReleaseSawEncrypted`, `TestOutageWithoutAListingOfTheStoreServesOnlyTheUnreplacedPlaintext`
  and `TestEncryptionDuringTheFirstLookUpIsNoticed` in internal/gateway/httpapi.
