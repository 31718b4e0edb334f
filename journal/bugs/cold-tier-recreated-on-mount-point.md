# An unmounted, empty cold tier was recreated on its mount point

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Packs went to the root file system. Once the volume was mounted, 70 of 75 ready segments answered 503.

**Cause.** The leader replaced an empty tier after one failed check of its marker.

**Fix.** A node records its `--cold-tier` in `cold-location.v1` once a majority has shared the tier there. An empty tier is replaced only if
most nodes have no such record.

**After an upgrade.** 97a6821 writes no such record, so an empty tier that was unmounted at the first start still looked like a new location.
A node whose index has a tier, but which has no record, now records its directory at its start. Every other node without a record writes an
empty one, so that a tier which was never shared can still be replaced.

**No bug.** At the very first use, no tier exists that could be unmounted, and a bare mount point is a valid empty directory. docs/cold-tier.md says to mount it first.

**Cost.** An operator who deletes an empty tier must recreate its marker. So must one who moves an empty tier to a directory in the same restart as the
upgrade, without the documented copy. If the nodes of 97a6821 never shared their directories, purges wait until `--cold-tier` is corrected or removed.

**Test.** TestEmptyColdTierIsNotRecreatedOnItsMountPoint, TestEmptyColdTierIsReplacedAtANewLocation, and each with the suffix AfterAnUpgrade.
e2e/purge_restore_test.go now waits for records that are not empty.
