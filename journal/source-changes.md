# Changed, deleted and unreachable sources

## An edit that the revision misses

A plain file that was replaced with its size, modification time and both ends kept gave one version with two videos. The change time sees
every edit, but also `chmod`, and it differs on each machine that has a copy. Stored titles had to keep their versions, and a cold seek
must not get slower. Only the last option was built; the others were compared by counting reads and commits.

| Option | Verdict |
|---|---|
| Hash the file after its probe | Reads 40 GB for a viewer who watches a minute |
| Samples alone | Catch another video, and miss a small edit |
| A write-once digest for each extent of the file | A second commit on most seeks, and either many extents or reads far beyond the segment |
| Digests batched by each worker | With scattered viewers a batch has one segment, and a crash loses it |
| Digests inside the segment | A comparison must read every stored segment |
| **Block ranges and one digest in the index entry** | About 12 bytes in the same commit, no further read, and one listing for a comparison |

The digest is the sum of the xxHash of each 256 KiB block, so the parts of a split segment combine, and a comparison hashes each block
once. The worker that joins parts checks their blocks against its own copy. A difference publishes a marker in the version, which gateways
already watch, and they move to the next generation.

A comparison reads everything that was encoded, so it cannot run on each of 100 machines before their first claim. A change time older than
the version shows that a copy was not edited since, and such a worker reads 32 samples of 4 KiB, during the encode. The first draft
trusted every old change time. That is wrong: a directory rename, a symbolic link or a restart on another directory brings in an old file. So
the machine of the first record and all gateways compare in full, once for each copy, and share the result through the store. Each copy
may supersede a title only once, or two copies that differ would do so for ever.

`BenchmarkReadSegment`, 2 MiB from the page cache, three runs on a loaded machine, with a store in memory:

| | ms |
|---|---|
| Without provenance | 2.61-2.74 |
| With it | 2.94-3.12 |
| With the samples, on a worker's first claim of the title | 4.28-4.39 |

Still open: segments
stored before entries had digests are covered by the samples alone, from the first play after the upgrade. After a `chmod`, a title's next
segment waits for the comparison.

## Workers with copies that differ

Trusting the samples of an older copy mixed two contents in one version. Wrong guess: dropping that trust is enough. Two copies both pass a
full comparison while only their equal blocks are encoded, and then each publishes a block in which they differ. These were compared on paper:

| Option | Verdict |
|---|---|
| A digest of each whole copy | 40 GB on each machine before its first segment |
| Gateways check each entry against their copy | Ready segments would need the source |
| One worker confirms all entries | The least reading, but its failover needs an epoch in the store |
| **A record that a version has several copies; then each publisher compares the new entries before and after its publish** | Chosen |

One copy costs two look-ups for each publish, and S3, age files and chunks cost nothing. With several, each machine hashes all that is encoded
of a title once, so a first segment of a mostly warm title is slow; `--trust-source-copies` restores the samples. Parts do not compare, since the
joining worker does. Concurrent publishes: see [bugs/differing-copies-publish-concurrently.md](bugs/differing-copies-publish-concurrently.md).

## Deleted chunks

With `--manifests`, deleting a title from the archive left its manifest, which is all that gateways checked. They have no key, so they cannot read
its chunk names. An empty listing of the directory `NAME` proves nothing: chunks can be elsewhere, and a poster can stay behind. Names in the age
header would miss existing manifests. So the probe records the first and last chunk in the title's stored manifest, and the gateway's refresh adds
one HEAD. The probe checks them too, because after a purge it succeeded from the worker's cache. One missing end is damage, not deletion.

## Subtitle files

Segment URLs are immutable, so changed text needs new URLs. Putting the files in the revision encodes the video again. Cutting WebVTT on
the gateway saves claims, but moves encoder code there and still needs a worker to decrypt. Chosen: if the files differ from those of the
manifest, the subtitle tracks come from a second, ordinary version. It costs one more probe after a change, and nothing otherwise. Demand
names one version, so these segments are made on request.

## Deleted or not mounted

Both look like a missing file, and need opposite answers. A rule that an empty directory is not mounted fails on one directory for each film. A
subdirectory counts as a mount point only if its modification time equals its birth time. An empty root counts unless the process found
titles in that same inode. Workers never decide: a missing file is temporary there, and the gateway asks its own source.

A gateway that starts during an outage takes the last probed version from the store. That would revive deleted titles, so gateways record
deletions and returns as a count of marker objects. It still picks the newer version after a rollback to an older file, and it misses a
deletion that no gateway saw. The price of noticing deletions is that a title's first ready segment waits up to 1 s for a hung source.

## Review of the 1 s wait for a hung source

`TestReadyContentNeedsNoSource` once required no delay. A gateway that has not asked about a title for a minute cannot know whether it
was deleted, nor tell a hung source from a slow one without waiting. With a wait of 0, `TestDeletedTitleIsWithdrawnWithinAMinute`
fails. Skipping the wait after another title's timeout would break that promise when one file hangs. The wait stays, and
`TestHungSourceNeverDelaysATitleInUse` keeps the old limit of 0 for every title that is being watched.
