# A restore gave later segments second versions

**Found by** a review (by a model) of the documents.

**Symptom.** Eight segments were fetched after a backup. After its restore, all eight had other bytes under their URLs.

**Cause.** The restored index cannot tell them from segments that were never encoded.

**Failed attempt** (e5a8d852, undone). Each node recorded the birth times of its directory, and a majority of copied directories ended the
[series](loss-of-most-disks.md). That gave no second version after a restore with `cp`. But every title was then encoded again, also after a plain
move to other disks. A tester (a model) found that pinned titles then filled the store (56% to 93%), that digest-only originals of the backup answered 410, and
that a node of 97a6821 exited. A restore in place with `rsync` was not detected. Those bugs are worse than this one. A further attempt needs new versions
that adopt the surviving segments. A running gateway detects the rollback too, but workers can commit before it reports.

**No small fix exists for copies either** (by reasoning, not tried). The restored index lacks the titles that were played after the backup, so it cannot select the versions to end.
Ending all is the attempt above. Keeping them, but refusing their missing segments, fails every partly encoded title until it has a new version, which must then adopt the old segments.

**No fix is possible for a rollback of snapshots.** Take two runs that are equal until all nodes stop at time T. In the first, all processes restart. In the
second, they run on, serve a segment, stop, and restart on the disk images of T. Every process then reads the same bytes in both runs. So the store either
encodes that segment again in the second run, or ends all URLs in the first, which is every power failure. A fix needs state outside the snapshots, or an
encoder whose output never varies.

**Fix.** [Epochs in the URL](../restore-epochs.md). They disprove the claim about copies: the epoch ends all URLs' missing segments without selecting versions, and the keys stay.
The proof about snapshots holds, so those need `--restored` or a client that has survived.

**Tests.** e2e/restore_test.go.
