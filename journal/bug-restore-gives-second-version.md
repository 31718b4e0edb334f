# Open: a restore gives later segments second versions

**Found by** a review (by a model) of the documents.

**Symptom.** Eight segments were fetched after a backup. After its restore, all eight had other bytes under their URLs.

**Cause.** The restored index cannot tell them from segments that were never encoded.

**No complete fix is possible.** Ending the [series](bug-loss-of-most-disks.md) would prevent it, but a rollback of file system snapshots with
restarted clients has exactly the inputs of an ordinary restart, after which all URLs must stay. Two partial ones were rejected. A running gateway
detects the rollback, but workers can commit before it reports. Changed inodes show a copy, but also every move to another disk. Both would
have all titles encoded again, which defeats the backup.

**Test.** `restore_gives_second_version` in e2e/knownbugs.
