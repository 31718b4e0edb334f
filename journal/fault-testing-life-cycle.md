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
