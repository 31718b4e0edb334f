# Package boundaries, and one protocol number

**Problem.** At c36299b, five pieces of logic were in a package with another job, and the scheduler matched the text of two errors.
Each release had also added code for peers of the one before, in the scheduler, the worker and the consensus.

## Moves
| To | From | Boundary |
|---|---|---|
| `encoder/ffmpeg/reader` | `encoder/ffmpeg` | Inputs need the inherited parameter sets, which need the audit, so `Reader` takes a `PacketRepairer` |
| `gateway/sourcestate` | `gateway/titles` | Records attach to versions, so `Tracker` takes three functions of the resolver |
| `gateway/delivery` | `gateway/httpapi` | The handler keeps what depends on the request, such as whether it can move to another gateway |
| `rendezvous` | `scheduler/schedulerclient` | |
| `store/purge` | `cmd/playhead` | The command keeps flags, output and the order of the steps |

The records alone could not leave `gateway/titles`: each write confirms its evidence with the source poller, so the poller moved too.

## The protocol number
These options were compared by design, not by measurement.

| Option | Result |
|---|---|
| A header on each call | c36299b ignores it and runs the call, so a new `purge` would act on an old store |
| A custom HTTP/2 setting | The server speaks first, so a plaintext client of a TLS server waits for its timeout |
| 8 bytes from each end, after TLS and before HTTP/2 | Chosen: no call runs before the check, and an accepted connection has no wrapper |

A server of c36299b answers with a SETTINGS frame, which identifies protocol 0. A client of c36299b would show only a broken connection,
so it gets HTTP/2, and each call fails with the mismatch. With the binary of c36299b, `verify` named both numbers in both directions,
and so did the logs of a new worker and of a new store node beside an old one. The first limit on that log was per connection, and gave
about five lines a second, because the store client dials anew. It is now per process.

**Wrong guess:** `Manifest.IsProvisional` looked like code for mixed clusters only. But c36299b stored it, and it marks versions that older
workers may have encoded wrongly. It went with the reviews, since such a manifest has an earlier probe revision too.

## Tests that needed a mixed cluster
- Deleted: `TestProbeBesideOlderWorkersAwaitsAReviewAfterTheirUpgrade`, `TestAReviewThatAnOlderWorkerRejectsIsNoFault`,
  `TestCommandsApplyWithAnyNumberOfNodesOfAnEarlierRelease` and `TestMajorityOfAnEarlierReleaseServesTheNewestEntries`. The last was the
  expected failure of a [known issue](bugs/newest-commits-after-quorum-loss.md) whose other two triggers remain, and [have tests again](restore-and-upgrade-test.md).
- `TestDuplicateOfAnEarlierReleaseGetsNoRefusal` keeps its other case as `TestPollOfADuplicateGetsARefusal`.
- No reproduction script is obsolete: each one that starts an earlier release stops it before the upgrade.
