# Epochs: no URL has other bytes after a restore

## The problem
A restore undoes commits, and the index cannot tell those keys from ones that were never encoded. In the test, 8 of 8 later segments had
other bytes under their immutable URLs. The [first attempt](bugs/restore-gives-second-version.md) gave every title a new key, which encoded
everything again and took a store from 56% to 93% full.

## The design
The epoch is in the URL and not in the key. An entry belongs to the epoch of its commit, and a URL serves the entries of its own epoch and of its
ancestors. The invariant is that **an epoch takes commits in only one history**. Four decisions keep it.

### Where the epoch goes
| Option | Verdict |
|---|---|
| A path element or a query parameter | Clients and scripts build URLs from `version`, and nginx's cache key is the path |
| XOR into the 16 digits | Keeps the schema, but a URL no longer names its key: a gateway would subscribe to one candidate for each epoch |
| **8 more digits of `version`, and none in epoch 0** | Chosen. All released URLs stay. A client that validates the length must change, but only after a restore |

An epoch that the store does not descend from answers 410 for everything. Serving its epoch-0 entries looks safe and is not: a later backup of
epoch 0 holds segments that the abandoned epoch encoded again.

### Who ends an epoch
Ending it for any copied directory would change all URLs whenever one disk is moved or rolled back. It ends only if the originals in a complete poll
cannot include a member of every quorum, or with `--restored`.

| Option for the fence | Verdict |
|---|---|
| Write an entry in a term without a leader, as the acceptance of a loss does | Rejected by reasoning. That runs once, on an operator's command. Here every node would do it at once, and one with a stale reply could write a term above a leader's |
| A flag on each node's committed start | Rejected by reasoning. A node that recovers through the first leader can start without it, and supply the missing receipt |
| **A record in the hard state that every message carries** | Chosen. Each quorum includes a node that has it, so each leader has it before it proposes |

A directory is a copy if its marker file's name is not its own birth time, or its inode number where there is none. The marker is renewed at each start and clean
stop, which catches the `rsync` in place that the first attempt missed. A directory without a marker counts as an original. Otherwise the upgrade itself would end
epoch 0, so backups of earlier releases need the flag. A client's report of a rollback ends the epoch only if that client [has known](restore-and-upgrade-test.md) the store's latest one, so
that many clients start one epoch.

### Entries that the backup had only logged
A frozen leader can hold a commit that the real history then dropped and encoded again. Restored, that log is the newest and commits it, in the old epoch.

| Option | Result |
|---|---|
| Ignore it | A second version in the scripted schedule (planted bug `uncommitted-entry-keeps-epoch`) |
| Cut the log of a copy at its commit index | Rejected by reasoning: a plain move would then count as a damaged disk |
| The epoch's command lists those uploads and moves their entries (8e39a119) | **Wrong.** A proposal that was only repeated in the tail moved an entry that viewers had seen, so a move turned a ready URL into 410: 1 of 30 random schedules |
| **Store the log index in each entry, and let an epoch begin at an earlier index** | Chosen. It is exact, needs no scan of the log, and covers commits that precede a client's report. It costs 3 to 5 bytes for each entry, of about 100 |

Packs store the epoch itself, since their entries have left the index. An epoch's start cancels the packs that were prepared before it.

Two more mistakes made a move or a report end URLs that had survived. Neither gave a second version:
- Pending records were merged by their lowest commit index, so a node that lagged revived one that had its epoch: 18 of 1,500 schedules. A later record now replaces an earlier one.
- A report dated the rollback by the members' earliest start. That is an old one while a member has not committed its new start. The reporter's own commit index at its start now bounds it.

### Caches
The commit's epoch is not enough for a cache. An undone segment of epoch 0 looks like a surviving one, and can reach the new epoch through a read in flight
or a peer that has not seen the reset. So a node also labels each entry with its latest epoch, and an object is valid only within that range. One function checks
it before any immutable response. Joined segments take the intersection of their sources, and init segments that of the version's first manifest.

## Checks
- The simulation keeps what each URL has served across restores, and has a fault that moves directories. It requires one version for each URL, and that a move ends
  no URL that has served. Seeds 1 to 3,000 pass. It reports the planted bugs `restore-keeps-epoch`, `uncommitted-entry-keeps-epoch` and `log-without-history`.
- The chaos checker no longer excuses a second version after a restore. Its disks had to keep inode numbers across a power loss, which had otherwise looked like a copy.
  `--scenario restore` (seeds 3, 101, 102) and `random-operator` (103 to 106, none of which drew a restore), with `--safety-only --workers 2 --load 0.4`, violate no safety promise. With
  `url-ignores-epoch` it reports 17 second versions in 124 checks.
- End to end: two restores of one backup, a later backup of the same epoch, a restore of a restore, each kind of evidence alone, and every kind of URL from the cold tier.
  That found one bug: a missing original of an ended epoch answered 502, because the gateway took the 410 for a worker's.

## What remains
- A rollback of snapshots without `--restored` is found only by a client that survived it. Until then it can serve second versions. No fix exists: see the proof in the bug's report.
- A move of most directories at once is a false alarm. It costs each viewer one reload, and each cache one refill.
- `playhead-bench load` resolves each title once, so its viewers stall after a restore, as they do after a purge.
- For a few hundred milliseconds after a restore, a running gateway can still issue the old version, whose missing segments then answer 410.
