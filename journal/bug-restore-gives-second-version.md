# A restore gave later segments second versions

**Found by** a review (by a model) of the documents.

**Symptom.** Eight segments were fetched after a backup. After its restore, all eight had other bytes under their URLs.

**Cause.** The restored index cannot tell them from segments that were never encoded.

**Fix.** No copy of files preserves birth times. At each start a node records those of its directory and of the record itself, and a mismatch shows a copy.
Poll replies carry that. A node that ends its recovery with a majority of copied or empty directories commits `ReplaceSeries` before it issues a receipt,
which ends the [series](bug-loss-of-most-disks.md). It renews its record only afterwards, so a crash repeats the detection. A minority of copies
changes nothing, because every commit is then on another disk.

**Not chosen.** Only a title with every segment of every track could keep its version, and titles are encoded on demand. A gateway's report of the
rollback comes too late, since workers can commit before it.

**Cost.** After a restore every title is encoded again on demand, and the backup's segments serve only their old URLs and outages of the source.
A move of most directories at once has the same inputs, so the operator must delete the records to keep the URLs. Each start has two more syncs.

**Open: a rollback of snapshots.** Take two runs that are equal until all nodes stop at time T. In the first, all processes restart. In the second, they run on,
serve a segment, stop, and restart on the disk images of T. Every process then reads the same bytes and metadata in both runs, and the clock shows only a
downtime. So the store either encodes that segment again in the second run, or ends all URLs in the first, which is every power failure. A fix needs state
outside the snapshots, or an encoder whose output never varies. Backups of 97a6821 have no record, and equal an upgrade in the same way.

**Tests.** `TestRestoreGivesNoURLASecondVersion` in e2e. `restore_gives_second_version` in e2e/knownbugs shows the open case.
`TestRunningGatewayServesARestoredStore` now deletes the records, so that its unchanged assertions cover an undetected restore.
`TestUnmountedDisksCreateNoSecondStore` now renames its directories, because a copy is no longer the same as a remounted disk.
