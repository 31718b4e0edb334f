# An old manifest in `--manifests` hid a newer title

Found by an independent tester (a model). After `seal --force` on an onboarded title, the old video was still served.
After a takedown, a new title of the same name answered 404.

**Cause.** The separate tree took precedence, but `seal` and `manifest` write to the source.

**Fix.** A manifest in the source takes precedence. `onboard --manifests` skips such a title, and fails it if it was asked to
replace the manifest.

**Cost.** With `--manifests`, one more request to the source for each lookup of a manifest, and for each onboarded title. Not
measured.

**Test.** `TestManifestInTheArchiveTakesPrecedence`.
