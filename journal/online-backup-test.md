# An independent test of the online backup

Only abf16724 has this feature: see [recovered-work](recovered-work.md).

The tester is a model that did not write [the mechanism](online-backup.md). It used real processes on four shared cores, with 100 to 16,000 random objects of 50 bytes to 200 KB.
A client recorded the digest and time of each commit, and read every key after each restore. Each case ran once. No covered object was missing or had other bytes, except those of purged titles.

## What broke
| Case | Result | Fix |
|---|---|---|
| A second `restore --replace` beside a node that is in `--peers` but no member, as the first restore leaves one that was added since the backup | The store was down. That node had copied the index of the first restore and exited, and the restored nodes waited for it | A restore includes the non-members in `--stores`. A node refuses it, before any change, if a running peer is left out |
| `restore --replace` after the removal of a member of the backup | Refused, although that node ran on an empty directory, as the docs ask | The same |
| All nodes restart during the copy of the index | The backup failed at once. Only the reads of objects outlasted an outage | The copy starts again for a minute |
| `up --from-backup` with too few `--stores`, and then with enough | The same error again, since the directory had recorded the first count | The larger count applies, and the error names it |
| Ctrl-C during a backup | The error called a segment unreadable | It reports the interruption |

I found the first only by accident: a client that sent INSTALL to a subset made me repeat a restore, and the failure needed no fault at all.

## What held
| Area | Cases |
|---|---|
| Backups at 60 publishes a second, each restored beside the live store, with and without a directory as the tier | A kill of one node, a pause of each, an emptied node, a purge |
| A backup that is paused | A purge of 6 of 8 titles, which it did not block; a move of 7,000 objects; a restore, which fails it |
| Restores at 50 publishes a second | A kill or pause of the command or of one node, and a kill of all, during the writes and at the rename |
| INSTALL reaches a subset, by a patched client | 8 subsets of 3 and 5 nodes. The minority exits, and status names it |
| Concurrency | Of four backups to one directory or SeaweedFS prefix, one succeeds (5 runs). Of two restores, one does (3 runs) |
| Members | A backup with a lost node, during a drain, and with the IDs 1, 4 and 5; a backup of three nodes on five |
| SeaweedFS as the tier | An old backup, new moves, and then a later backup; a copy that publishes and moves beside the live store |
| Sealed titles | All 60 URLs kept their bytes. The backup had no box type, cue or sample of them. It has the titles' names, as the nodes do |
| Bad input | A part of another backup, a full location or `TMPDIR`, a missing bucket, other segment keys |

## What remains
- A restore undoes a takedown, and serves the title at its old URLs until the purge is repeated. Keeping the newer tombstones would make a backup useless against a mistaken purge.
  `restore --replace` [names those titles](#missing-packs-and-undone-purges).
- SIGKILL leaves the copy of the index in `TMPDIR`.
- Not tested: a full node during a restore, mutual TLS, and an index of more than a few MB.

## Missing packs and undone purges
If a title with packs was purged after the backup, `check-backup` said intact and `restore` said healthy, while its packed segments answered 503. Both now compare
the index with a listing of the tier. The counts of requests are computed, for 3 million titles with one pack each in a bucket.

| Option | Requests | Result |
|---|---|---|
| A HEAD for each pack, or the existing listing of each title's directory | 3 million | Too slow |
| Only the names of the title directories | About 4,100 | It misses one lost pack of several |
| The sum of a title's bytes | About 4,100 | Packs from after the backup hide a lost one |
| **A listing without a delimiter of each of the 4,096 hash prefixes, by name and size** | About 4,100 | Chosen. The index has the same order, so memory holds only the 32 prefixes in progress |

One run with an index of a million such titles, and a mock bucket that answers after 50 ms, found all 10 missing packs with 4,097 requests. It took 12 s on four loaded cores,
and 30 s of CPU time with the mock's. The index of 3 million was too slow to build there.

The index names only the list of a merged title, so the check reads that list. For `restore`, a node makes the comparison: the command may not reach the tier,
and a copy of the store has another one. `check-backup` first finds the tier's marker, so that a wrong location does not advise the purge of every title.

For undone purges, each node looks up the titles of the staged index in its current one, before it acknowledges SYNC. Asking the store for its tombstones would need
a quorum, which a restore often lacks, and would include titles that the backup does not have. After STOP, the comparison would miss no concurrent purge, but would lengthen the outage.

## The compaction rule
Counting only [growing waste](bugs/compaction-forgets-waste.md) cannot miss any: the sum of the positive changes is at least their total. I interleaved 16 titles of 1,000 objects of 400 to 800 bytes, and purged
14 in seven steps. The ideal is an eighth of the full size, and the rule permits twice that. All remaining objects were identical.

| After each step | Disk use over the ideal, 6 s after the last step |
|---|---|
| Nothing | 1.4 |
| A kill of all nodes | 1.6 |
| A pause of a majority for 2.5 s | 1.4 |
| A backup and restore | 1.5 |
| Nothing, with a quarter of the objects at 6 to 12 KB | 1.5 |

The pauses did not reproduce that report's open case.

## The planted bug `merge-deletes-packs`
Its test accepted any dead end, so a timeout could pass it. It now accepts only one that names the missing pack. I first matched only the error of a read, but the two dead ends
of three runs were the advice of the status. All three also reported the loss itself.
