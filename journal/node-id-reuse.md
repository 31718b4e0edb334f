# Using the ID of a removed node again

## Problem
A store has 15 IDs, and removal consumed one for good. Replacing three machines a year by growth and removal ends a store of five in four years.
IDs were permanent for a reason: a poll skips removed nodes, and believed any disk's record of a removal.

## Options
| Option | Verdict |
|---|---|
| More IDs | Only postpones the limit, and widens every node set, also on the wire |
| Add the ID again, and let the newest index decide | Unsafe. Two old disks and one lagging node of five all record nodes 4 and 5 as removed, skip them, and lose their commits |
| Always wait for removed nodes that are in `--peers` | Safe, but a forgotten entry would block every restart after a power failure |
| Wait for a complete repair between release and addition | No new messages, but a full store could not grow |
| **Release the ID, wait until every member has that entry on disk, then add it** | Chosen. At most f disks are old, so every poll sees the release, and the ID is then like a new one |

The new node polls all members anyway, so it reports the lowest commit index that they have synced.

## What the earlier holder leaves
| Remnant | Why it is harmless |
|---|---|
| Its directory, or its process | The log records the generation in which it became a member. Peers refuse an earlier one, so it neither votes nor answers a poll |
| Receipts | They predate the new incarnation |
| Placements that name the ID | They were durable without it. The new node restores those shards, and is not healthy before |
| The log's record of its addition | A removal now clears it, or a released ID would be awaited for ever |

After a release the store no longer notifies the removed node's address. A backup that is restored there runs as a copy, in its own epoch.

## Zones
A zone is a label in each node's heartbeat, and is not replicated: the warning matters while the nodes run. It is no fault, since a store in one
rack would otherwise never be healthy.

## Checks
| Planted bug | Reported by the simulation as |
|---|---|
| `removal-of-any-index`: a poll unites the removed nodes of all replies | A second log entry at one index |
| `addition-before-release`: the addition waits for no member | The same |
| `disk-of-earlier-generation`: no refusal | A node runs on a removed node's disk |

A wrong guess: the first schedule did not catch the first bug, because the old disks copied the newer index before the poll completed. One of them must stay old.

900 random schedules reused 64 IDs. Two failed, both without a release:

- Seed 302 unmounted two of four disks while a third node was declared lost. Two blank nodes are no majority, so the store continued, and the
  remount then made their disks old. That exceeds f, and the simulation no longer draws it.
- Seed 293: a recovering node served an entry whose commit index only it and a destroyed disk had, and a move of the other disks then ended that URL's epoch.
  It is the [window of recovering nodes](bugs/newest-commits-after-quorum-loss.md), which is now closed for nodes that are not members.
