# A replaced process that still ran crashed its successor

- **Found by** CI, whose test binary of `internal/store` died with `panic: tocommit(13) is out of range [lastIndex(11)]`. That refused a whole submission.
- **Wrong guesses:** a review without that output blamed [a disk stall during `Close`](close-abandons-running-database.md), or memory. The report then
  attached the panic to `TestReplacementAtANewAddressSurvivesRestartsOfItsPeers`, only because that test had logged last: all its nodes had longer logs.
- **Reproduction:** `TestReplacedProcessDoesNotHideItsReplacement`, 40 at a time, with a delay of up to 0.7 s in a quarter of the syncs, gave the same panic
  within its first 120 runs. CI's log also shows stalled disks. Which test died there is an inference.
- **Cause:** an empty node starts with a member's ID at a new address, while the old process runs. Until the successor's barrier is applied, the leader
  counted the old process's acknowledgements. The successor had copied the log only as far as the barrier or the poll, so it lacked entries that its ID had acknowledged.
  Raft panics at the next heartbeat. Before that, the successor could have voted for a node that lacked a committed entry.
  The simulation missed it, because it never ran two processes of one ID.

| Option | Result |
|---|---|
| Clamp the heartbeat's commit index, or recover again | Not built. It hides the panic, and leaves the vote |
| Complete a recovery only by a barrier while there is a leader | Not built. The old process can also acknowledge entries after the barrier, before that is applied |
| Drop the old process's messages while the successor polls | Not built. A pause of the successor would end the fence |
| **A poll is a fence (chosen)** | A node that has received a poll drops the Raft messages of that ID's earlier processes at other addresses. If the successor then falls silent without a barrier, the old process is told to recover, and its own poll fences the successor |

Two processes cannot share an address, so an ordinary restart is never fenced, not even by a delayed poll of a dead process.

- **Cost:** none in speed or format. While an empty node with a live member's ID runs, that member no longer counts for a quorum, even if its barrier cannot commit.
- **Tests:** `TestScenarioReplacedProcessKeepsRunningBesideSlowDisks`, which reports the planted bug `replaced-process-counts` with the same panic, and
  `TestScenarioFencedProcessReturnsIfItsSuccessorEndsWithoutABarrier`. The reproduction with delayed syncs passed 360 of 360 runs.
