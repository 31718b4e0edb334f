# An independent test of values, merges, snapshots and the start audit

The tester is a model that wrote none of this code. It ran real `playhead store` processes on four shared cores, most scenarios once.
A store client recorded the SHA-256 of every acknowledged publish, and read all of them after the faults. Every object held a
marker of its title in each 48 bytes, and after a purge all files of the nodes and of a directory tier were searched for it.
No gateway or worker took part.

## Found: healthy without its shards

A shard file was truncated while its node was down. The next start rejected the audit record and began a full audit. Meanwhile the
reclaimer found no live record in the file, deleted it, and appended its ID to the audit record as an unreferenced file. That made
the rejected record pass. After a second restart before the end of the repair, the node skipped the audit and was healthy without those shards.

At default settings the scrub hid this in a small store, because it read all shards within a second. The clue was
`audited_entries_total 0` beside 94 repairs. With a slow scrub and a cut inside the first header, `verify` fails.

| Option | Result |
|---|---|
| Record no deletions | Less code, but moves delete files all the time, so many crashes would cause a full audit |
| Delete a rejected record | Needs a sync, and an answer to its failure |
| Append only to a record that this process has accepted or written | Chosen. `TestStartScansTheIndexOnlyWithoutEvidence` fails without it |

## Held

| Scenario | Settings | Checked |
|---|---|---|
| SIGKILL of one, two or all five nodes and SIGSTOP, drawn for 60 s under publishes and purges; then two disks destroyed | `--cold-after 3s --max-unpacked-entries 300`; a directory, and SeaweedFS | 8,166 and 8,116 reads. No second version. No pack was left in the bucket after the last purge |
| The same for 100 s, with empty disks, old disks, deleted indexes, and deleted or truncated shard files | `--scrub-rate 1KiB`; no tier, and `--max-unpacked-entries 1500` | `verify` passed each time `store wait` returned; 13,387 and 14,236 reads |
| Back up, merge, restore, move again, purge | `--cold-after 1s --max-unpacked-entries 20` | Identical bytes; only the marker object remained |
| A listed pack, or a list, is removed and put back | `--cold-after 1s --max-unpacked-entries 5` | `verify` fails, a second publish loses, and the bytes return |
| Stores of c36299b and 97a6821 with packs, 25,000 digests and a purged title; SIGKILL during the migration | Written with `--capacity 40MB` | Each node began the migration two or three times; 26,000 reads each, then moves and purges |
| Eight purges beside a recovering node, seven with an incoming snapshot; sender or receiver killed | 60,000 values | No marker when `purge` returned |
| An ID is reused, and the earlier holder's disk returns, from before or after its removal | Four nodes | It exits, and forms no quorum |
| Failed publishes, then SIGKILL of all nodes | | No marker after 35 s |
| A disk, or only `shards/`, from before a purge; a lost node returns; `reclaim-progress.v1` is old, absent or another node's | | No marker after a repeated purge |
| Values fill the capacity | `--capacity 2MB` | `store_full`, and a purge makes room |

## Limits that were left

- A shard file that is zeroed at the same size counts as present until a read or the scrub finds it. c36299b behaves the same. [A start now samples for that](bugs/zeroed-shard-files-count-as-present.md).
- With `--max-unpacked-entries 2000` and 100 titles of 30 values on five nodes, 30 entries remained instead of 1,900.
  The count falls only when a pack commits, and each node starts up to 64. That excess does not grow with the limit.
- A value that never committed stays in the former leader's Raft log if the store has no entry of its title. `purge` then exits with 1,
  because it finds no such title. With committed entries, the purge erases it.
- The run on SeaweedFS left four unused marker objects and two empty probes in the bucket. The cause was not examined.

## Wrong guesses

- Values in overwritten log entries would survive a purge. The erasure compacts the whole log.
- The first upgrade run migrated nothing: after a SIGKILL the old release's index was probably empty, and the log was replayed instead. The writer has to stop cleanly.
