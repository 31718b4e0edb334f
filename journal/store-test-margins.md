# Why the store's tests in virtual time failed by chance

## The problem

`TestSaturatedLinksDelayAnElectionByUnderASecond` failed once in CI, with a truncated log. `TestStallOfAllLinksDoesNotLowerK` had failed in 1 of 40 runs,
and `TestSaturatedProcessors` in two of three runs of the suite. Virtual time removes the machine's speed, but not the order of goroutines or the random arrivals.

A run takes 15 to 140 s of CPU time, so four cores cannot count failures of 1%. Instead I compared the spread of each logged figure with its limit,
and traced the worst runs. **Neither of the first two failures was reproduced.** Their causes below come from traces of runs that passed.
All figures are from virtual time, with `GOMAXPROCS=1` unless stated.

## Elections

64 elections took 0.16 to 0.64 s, with a median of 0.42. One message took up to 170 ms. The consensus simulation, with a random queue on each
inbound link, showed two faults that start at such delays:

- **A repeated campaign discarded its pre-votes.** It repeats after 200 to 400 ms. With every vote needed and one round trip above that, each campaign started over.
  The grants now count for one more campaign. They must expire, or a partitioned node would collect a majority over time and raise the term.
- **Two candidates could yield to each other.** The lower ID kept its precedence for only 200 ms. It needs no timeout: its request precedes its grant on the stream,
  so it can always grant, and the rival has yielded by then.

| Queues of up to 200 ms, 200 seeds | Median | p90 | Maximum |
|---|---|---|---|
| Before | 0.72 s | 1.00 s | 1.73 s |
| Precedence without a timeout: no gain by itself | 0.71 s | 0.99 s | 1.71 s |
| Also pre-votes count twice | 0.69 s | 0.87 s | 1.36 s |

In the one remaining outlier that I traced, the vote itself was repeated, after a round trip above 300 ms.

Followers also skip the campaign delays of nodes whose connections have closed, which were 120 ms with four nodes killed. Without queues,
commits resume after a kill in 0.06 s instead of 0.11. With these changes and the drain below, 96 elections of the test took 0.04 to 0.42 s, with a median of 0.22.

## A stall of all links

While all links stall, a node's own speed decays, and the stale speeds of its peers do not. In 1 of 11 runs every node therefore voted itself slow, and
kept that vote for a second after the stall. A client took the majority of the nodes that had answered it, which at first is one node. This would also explain why
[heartbeats in turn](fleet-connections.md#reverted-for-the-store) failed in 9 of 40 runs: they spread the first answers. A client now leaves a node out only once
a majority of the members has voted. A store node still follows fewer votes, because a slow leader hears no majority and must hand over.
All of 38 runs then passed, including the 7 in which nodes voted themselves slow.

## The first commit after a kill

The slowest publish of `TestReadsAndRepairsCauseNoLatePublish/links` has a limit of 800 ms. It has waited about 330 ms when the leader dies,
and then needs an election and six or seven messages, while all uploads in progress are repeated.

| Change, each with those above it | Runs | Slowest publish |
|---|---|---|
| The inbound link is drained too | 14 | 525 to 740 ms |
| Campaign delays are skipped: no gain, since the commit then meets the queue instead | 8 | 590 to 760 ms |
| The drain suspends the writes' reserve, which had undone it within 40 ms | 8 | 490 to 600 ms |

## A slow node's silence

At normal load beside a slow node, `TestSaturatedLinksWithOneBadNode/slow` had publishes of 155 to 195 ms in five runs, for a limit of 250. The slow node turned silent
and live several times a second. Each time all others sent their state to 800 workers, which held their links for 50 ms. That change is no longer
announced while a majority is available without the node. Two runs then gave 95 and 100 ms.

## Saturated processors

The leader's queue is never idle, and the limit leaves it 15% for everything but shards. Counting its packets gave 13.6 to 13.9% with `GOMAXPROCS=3`, and 13.2% with 1:

| Share of the leader's queue | |
|---|---|
| Raft's entries | 3.2% |
| Raft's other messages, in 32 rounds a second | 2.4% |
| Announcements, grants, commits and the shards' packets | 3.4% |
| Workers' heartbeats and states | 3.1% |
| Other nodes' heartbeats and loads | 1.6% |

I expected 1% from one batch for each flush, and from omitting announcements of the stable index that the next entry repeats. They gave about 0.1%.
Tracking what each peer had been sent gave at most 0.2% more, and was dropped. Not built: half the heartbeats toward a saturated node (about 1%, but
a later detection of faults), compressed entries (about 1% here, but more CPU time than it saves), and fewer batches in flight (about 1%, but slower commits).

So the goodput stays at 86%. **The failures came from the measurement.** The publishes that wait for their commit vary by 20, which is 1.2 MB/s over 5 s:

| Six runs with and without those changes, for a limit of 63.75 MB/s | Goodput |
|---|---|
| Difference of two readings | 63.6 to 65.1 MB/s |
| Least-squares slope over the same 5 s | 64.2 to 64.7 MB/s |

The test now applies its limit to the slope. The slope gives little weight to a stall at either end, so the difference must still reach the limit less 30 publishes.

## Other findings

- A retention round asked a draining node to finish its reclamation, and waited a minute for the timeout if the node was removed meanwhile.
  `TestRetentionPurgesNothingForTheTemporaryCopiesOfADrain` then took 68 s instead of 9. The call now ends at the removal, which it met in 12 of 20 runs.
- Two scripted schedules of the consensus simulation depended on whether a message was in transit, so a change in the number of messages broke them.
- With the dropped tracking, random schedule 15 ended with `ErrEarlierGeneration` on a disk that the simulation had not marked. It was not traced.
- **The thinnest margin that remains:** the slowest publish takes 0.48 to 0.68 s after a pause of the leader, and 0.48 to 0.77 s with a leader that cannot receive
  (45 runs each), for a limit of 0.8. The election and the first commit wait behind the repeated uploads. Skipping that leader's campaign delay gave 0.48 to 0.72 s
  in 60 runs, with a median about 20 ms lower, and was not kept.
- **CPU time** was not reduced. The profile is flat: gRPC, scheduling and allocation, with about a tenth in the simulated links. Huge pages gave nothing.
  `GOMAXPROCS=1` saves 12 to 25%, but lengthens the longest tests. The tests in real time need about 140 s at six clusters at a time, mostly waiting.
