# An unmounted, empty cold tier was recreated on its mount point

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Packs went to the root file system. Once the volume was mounted, 70 of 75 ready segments answered 503.

**Cause.** The leader replaced an empty tier after one failed check of its marker.

**Fix.** A node records its `--cold-tier` in `cold-location.v1` once a majority has shared the tier there. An empty tier is replaced only if
most nodes have no such record.

**Open.** 97a6821 writes no such record, so an empty tier that is unmounted at the first start after the upgrade still looks like a new location.
TestEmptyColdTierIsNotRecreatedOnItsMountPointAfterAnUpgrade is an expected failure. No fix was tried.

**No bug.** At the very first use, no tier exists that could be unmounted, and a bare mount point is a valid empty directory. docs/cold-tier.md says to mount it first.

**Cost.** An operator who deletes an empty tier must recreate its marker.

**Test.** TestEmptyColdTierIsNotRecreatedOnItsMountPoint, TestEmptyColdTierIsReplacedAtANewLocation.
