# Backup and restore of a running store

Only abf16724 has this feature: see [recovered-work](recovered-work.md).

## Problem
A backup needed all nodes stopped, or their file systems frozen together. It held N copies of the index and every shard, a restore needed a shell on each
machine, and nothing told a complete copy from a partial one.

## What a backup holds
| Option | Verdict |
|---|---|
| Each node hard-links its files | No. Frees punch holes in shared inodes, so purges and moves would have to wait for the copy |
| Move everything to the cold tier, and keep only the index | No. It needs a tier, changes what viewers read from, and the backup would depend on packs for all data |
| A list of keys and bytes, restored by publishes | No. It needs a second encoding of tombstones, packs, epochs, series and retention, and a half-restored store would serve and commit |
| **One checkpoint of the index, and each unpacked object once** | Chosen |

Nothing is pinned on the nodes. Objects are immutable, so the command reads each from wherever it is by then, and checks it against the checkpoint's digest.

| During the backup | Result |
|---|---|
| A recode, compaction or move | The read follows the current entry. The backup keeps the checkpoint's placement |
| A merge | No pack is deleted, so the checkpoint's records stay valid |
| A purge, before an object of the title is read | The backup retires that title version |
| Any other purge | The backup has the title, but not its packs. The operator repeats the purge |
| A restore, or an unreadable object | The backup fails |

An open checkpoint blocks purges. So the node opens its files, deletes the checkpoint and only then sends, and a stopped command delays no takedown.

## How a restore writes
The command encodes each object again and sends each holder its shard, which the node writes at the recorded address of a sparse file. The index then needs no
change, and the result equals a copy of the directories, whose start the simulation already covers. The price is that the nodes need the backup's IDs.
Writing new placements through the log would lift that, but the store would run with unreadable entries meanwhile.

The steps are BEGIN, WRITE, SYNC, STOP and INSTALL, each completed by all nodes before the next. STOP exists because a restored node that polls a running one is refused as a
stale copy. INSTALL is one rename, and a start completes it. A client that dies among the INSTALL messages leaves both kinds of node. A copied directory would then
adopt the newer log, whose shards it lacks. So each restore appends an empty log entry with a random, much higher term. The two histories then refuse each other, and the minority exits.

## Wrong guesses
- That entry was first a part of the backup. With a client that sent INSTALL to only two of three nodes, a second restore of one backup shared the history of the first, and was undone.
- I first added it, with new incarnations, because a worker's receipts would still match the nonces of an online backup, and could commit shards that the restore has dropped. A commit already names
  the process that must take it, so that could not happen. The entry stayed for the reason above.
- The node refused a second restore at once. A command that was repeated after an error met the first call's cleanup, so the node now waits 5 s.

## Checks
`TestBackupSurvivesMovesPurgesMergesAndTheLossOfAllDisks` purges and moves between the checkpoint and the first read. The chaos scenario `online-restore` kills a node during the backup,
and cuts all power after the restore. It reports the planted bug `restore-skips-sync`.

## Results
Single runs, with five nodes and the command on three shared cores. 402 MB in 900 segments went to a directory in 1.8 s, and were restored in 3.5 s, from there and from SeaweedFS alike.
