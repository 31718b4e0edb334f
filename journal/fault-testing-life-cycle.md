# Checking the store's life cycle, real media and split segments

## The problem

Chaos runs found nothing wrong in 3212737, and a review then reproduced eleven faults. The runs had one fixed set of store nodes,
made no purge, and used the fake encoder, which skips probes and sealing. Their checker had no notion of a state with no way out.
The planted bugs were regular expressions over the source, took one build each, and were not in CI.

## The operator

| Option | Verdict |
|---|---|
| Script each procedure, as the old `declare-lost` fault did | Knows more than an operator. It would never have run the advised `declare-lost 5` that failed |
| **Run the commands that status prints, if their stated condition is true** | Chosen. The operator knows only which machines and disks are gone |

On the store from before the life-cycle changes, the first two seeds both ended as dead ends at their first action: unmounted disks,
and an interrupted growth.

A restore undoes commits and purges, so one key can rightly have two digests. Ignoring everything before a restore would have been
simple, and blind to the loss of what the backup holds. Each ready report instead expires at the restore that undoes it, and all
older ones stay in force. The loss of most disks counts as a restore to 2 s earlier, followed by the advised purge.

## Failpoints

Nineteen runs now share two builds. The simulation's 14 bugs take 9 s together, and each shows within 20 seeds or in a scripted
schedule. Only the clock hook is still an overlay, because it changes package `time`.

- `ready-off-by-one` passed a 5 s run: the missing segment was encoded before the audit, and an encode wait within 10 s of a report
  was excused as propagation. That excuse no longer covers the gateway that made the report. The bug now gives 11 violations.
- Hooks were first armed by a signal to one chosen worker, which once went 85 s without a part. A file that the first process
  to arrive deletes needs no disarming, and fires within about a second.

## Real media

Each frame shows its title and number as 32 cells. A decoder for each body would cost more than the encodes, so distinct bodies are
decoded after the run, even and odd indexes apart, which still shows that none depends on its neighbour. The first guess of 100 ms
for a tiny segment overloaded the workers (waits of 12 s): process starts and probes make it about 300 ms. The load of these runs is
therefore nominal.

## Bugs found while this was built

| Bug | Evidence |
|---|---|
| Real workers encoded the whole segment for each part | 475 splits, 1,520 parts and no join |
| The first frame of a part could be the next source frame | 19 violations of P2 in the first run with joins: a start time was rounded up in decimal |
| `seal` refused an empty output directory as not mounted | No run with ffmpeg started |
| Upgraded workers publish entries that gateways of 3212737 cannot read | 503 during a rolling upgrade. The upgrade steps now give the order |

## Three series

| Series | Runs | Operator actions | P1, P2, P3 | Other findings |
|---|---|---|---|---|
| Seeds from 1011110 | 220 | 763 | 0 | One 502 after a restore, from a scheduler that still knew a purge: fixed. Two errors of the check, below |
| From 2011110, on ffeea98 | 168 | 811 | 0 | 31 waits in two runs missed P6, during a growth just after a restart of both schedulers |
| From 3028886 and 4028886, on 7d3f321 | 300 | 1,240 | 0 | P5 in `random-operator` 3030000 and `destroy-minority` 4028891, as in [promise-checks.md](promise-checks.md) |

In 3030000 a restore removed the manifest of a title in playback. Workers failed at once for its lack, and viewers got 500 for 5 s.
A missing manifest or index page is now `busy`: a scripted repeat gave 503 where it had given 500. The series was not run again.
In 4028891 both schedulers stopped accepting demand for about 0.8 s, more than once, while store nodes lagged. Why was not established.

P4 missed in 7, 11 and 15 runs. In the last series, none of the 40 operator runs that had 8 cores to themselves missed, and 12 of
the 160 that shared them did. Three such seeds of the second series were repeated only on a loaded machine, where two missed again,
so CPU is the likely cause and not a shown one. In the slow runs, requests without a session waited up to 40 s while viewers played
on, probably because a backlog ranks their client as a download tool. The check applies P4 only to viewers.

Errors of the check that followed a failure:

| Symptom | Correction |
|---|---|
| The store waited for a lost node after an ordinary power loss | Status named the command, but the operator read status only during its own actions. It now does after every round with a lost node |
| Status said to start a node on an empty directory | That is a way out, so the operator now follows it. The node had never been a member, so the advice is surprising |
| A repeated `purge` timed out | Status was still writable just before the leader noticed its lost quorum. The operator now waits until no node is recovering |
| 410 for a title that `purge` had listed by its hash | Purges are matched by version |
| No join within 90 s | The viewers had ended, and probes alone caused no split. The round is now skipped |

`soak` and a full `each-fault` were not repeated.

## Independent review of the corrections

A model that did not write them read the diffs and the store's code. It did not have the failed runs' logs. It found no hidden
violation or dead end, but two checks could have hidden one.

| Correction | Verdict |
|---|---|
| Status after each round with a lost node | Sound. By design, publishing after quorum loss waits for undeclared nodes. The advice must still work within 90 s, and no outage interval grows |
| Start a node on an empty directory | Too lenient; **tightened**. Status also gives this advice transiently while most members restart (seed 3 shows it). The operator would then start a lost node at once and skip `declare-lost`, the command that failed in 3212737. It now ignores start advice that names a running node |
| Wait until no node is recovering | Sound. `purge` waits for every undeclared member and prints the command that ends the wait. A node that never recovers is still a dead end. A command that starts just before quorum loss is detected is no longer tested |
| Match purges by version | Sound, because a version hashes the title ID. But the remaining match by title exempted every later generation from P4, P6 and the check of 410. **Tightened**: it applies only after a restore, or to a request with no version |
| Skip a round without a join | Sound, because no promise requires a split, but less strict than stated. ffeea98 also cut the mandatory rounds from four to one, and changed CI's run from 10 s, 5 workers and load 0.3 to 18 s, 6 and 0.4. A pass proves only `pause-in-join`. Left, because four mandatory rounds might be flaky |

With both changes, `random-operator` seeds 3, 9, 11 and 23 (2 workers, load 0.4, 14 operator actions) show no violation. None of
them reached advice to start a lost node, so only a unit test covers that change. The three series ran before both changes.

Still open: the checker takes the purged versions from the output of `purge`, so it would excuse a purge that lists and deletes a
title that the operator did not name. [purge-and-restore](purge-and-restore.md) closes this, and restores the four rounds.

## The eleven faults

A separate script drove each fault through `playhead up`, HTTP and the commands. On 3212737 it reproduced all eleven, except the
read that races a purge. On 7d3f321 it reproduced none. That race, the sealed flag and changed x264 headers are covered only by
package tests. Each request for an unknown version still adds one entry to the Raft log, but the index stays at 2.6 KB after 499
of them, against 13.3 KB before.
