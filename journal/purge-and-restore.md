# Which titles a purge selects, and one store after a partial restore

A review of f3079a9 found that purges deleted the wrong titles or too few, and that restores left wrong answers.
The end-to-end tests of the first three sections were run on the old code too, and fail there.

## Paths and IDs
Commands took an argument as an ID whenever it decoded as one. `clip~2024.mp4` is a file name, and the ID of `clip 24.mp4`.

| Option | Verdict |
|---|---|
| Prefer the path | A script that passes IDs then hits the other title |
| Take the reading that the store holds | Still wrong: the named file may never have been played, while the other one has |
| Refuse every such argument | Never wrong, but breaks every ID of a title in a directory |
| **Refuse unless source and store together hold exactly one reading; `./` and `--ids` are explicit** | Chosen. `--stores` locates no gateway, so it always refuses |

`token` contacts nothing. It takes `~2F` as the sign of an ID, which is wrong only for a top-level file with that text in its name.
Pins are compared in NFC, since a typed `café` did not protect a directory that macOS had written. A pin that matches
nothing gets a warning. Refusing it would forbid pinning a title before its upload.

## After the loss of most disks
The surviving node can hold entries whose commit it never learned. Accepting the loss commits them, after `purge` had
selected its titles. Selecting only afterwards would let a mistyped name accept the loss, which cannot be undone. So the
listing now includes the unapplied log while a majority is lost, and the selection is repeated after the acceptance.
Rewinding the survivor's commit index makes the intermittent failure certain: "Purged 0 title versions", and "the store has no segment".

## 503 after an undone purge
A gateway answered `busy` for the next generation, assuming that the purge event was on its way. After a restore it never
comes. A timeout would only guess, so the gateway reads through the quorum whether the current generation has ended.

## A second store
Quorums of consecutive memberships intersect, but those of a backup and of today need not. The old rule gave removed nodes 1 s to
answer, and only if they were most of `--peers`. A move from nodes 1 to 3 to nodes 4 to 6 was not covered at all.

| Change | Case that it closes |
|---|---|
| Members notify removed nodes every 50 ms, and a poll lasts at least 0.4 s (gRPC reconnects within 0.3 s) | The latest members run while the former ones are restored |
| The index keeps the addresses of removed nodes (format 4) | The same, after `--peers` was shortened |
| A node exits if a removed one has started in another history | The latest members start later, or a partition heals |
| That exit leaves a marker file | A supervisor restarts the node until the restored store happens to be down |
| No timeout while silent removed nodes are half of `--peers` | The latest members start inside a partition |

Rejected: an explicit restore command, which breaks the documented procedure and is forgotten as easily as a node; and
detecting a copied directory by its inodes, which misses block snapshots. Two disjoint quorums that never exchange a message
cannot be told from a finished move, so a running one continues until the first contact. A restart of the whole store takes up to 0.4 s longer
to commit, or 1 s if it has removed nodes. Simulation seeds 1 to 1,500 pass.

The 0.4 s masked the planted bug `poll-reply-before-sync`, whose schedule needs a complete poll within a disk stall of 240 ms.
That schedule now advances the restarted node's clock, and reports the same violation at the same instant as before.

## Checks
The checker believed the list that `purge` printed. It now excuses only the named titles: the planted bug `purge-of-all-titles`
gives 20 violations of P1 and 55 of P5 in a 6 s run. `split-workers` had lost three of its four mandatory rounds because the viewers
could end before a worker reached the hook. It now adds traces of 6 s until all four are complete.
With `--duration 6s`, seeds 75, 80 and 81 complete all four.

`random-operator` seeds 101 to 116 (40 s, 2 workers, load 0.4) made 13 purges, 7 losses of most disks and 3 restores, with no
violation of a safety promise and no dead end. 4 of them missed P4, on an overloaded machine with seconds of run-queue delay.

## Recheck of the second store
Six processes moved a store from nodes 1 to 3 to nodes 4 to 6. Then 1 to 3 were restored without stopping 4 to 6, and each side was sent a write.

| Nodes 4 to 6 | `--peers` of 1 to 3 | Result |
|---|---|---|
| Running | 1 to 3 | One store, with both writes |
| Paused | All six | The restored nodes commit nothing |
| Paused | 1 to 3 | The restored nodes commit. On waking, 4 to 6 exit without committing |

Two stores therefore need a partition, and an operator who has left a quorum running and deleted it from `--peers`. The restored nodes have no record of it.
