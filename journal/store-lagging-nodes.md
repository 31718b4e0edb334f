# Commits go around a store node that lags

## Problem
At [the peak](peak.md), commits took 372 to 773 ms after a zone returned. A review by reading named the causes: the keys of an absent node all went
to its successor, a returning voter reported that it could commit while it was a minute behind, and its catch-up filled the leader's link.

## Options
| Option | Verdict |
|---|---|
| Send every digest to the leader | Not built. It saves two of eight hops, and did nothing alone in the review's experiment. One node would receive and answer 18,000 unbatched requests a second, and it may be the slow one |
| Hedge commits | Not built. A ninth of them can be slow, the budget is a tenth, and every node applies each repetition |
| Leave the node out, as for shards | That was the old rule, after a proposal of 0.5 s. It lowers k, which doubles the bytes of the others while a zone is cut. It is gone |
| A verdict of its own, by the age of the node's index | Chosen. Every message of the leader already carries the stable index, so no Raft message changes. The node sends read barriers while it gets no commits |
| A fixed excess over the median | Replaced. Saturated nodes differ by more than any constant, and each verdict repeats commits. One saturated run had a median of 1,172 ms, against 268 without verdicts |
| 256 KiB in flight to a follower | Not chosen. At a round trip of 0.1 s that carries less than the peak's 3.4 MB/s. The window is 1 MiB instead of 4 |
| At most 1,000 or 500 turns of the replica's loop a second | No gain: 1,429 and 1,394 µs of CPU time a commit instead of 1,456, and medians of 24 and 27 ms instead of 23 |

## Virtual time
Nine nodes, links of 125 MB/s, 400 commits a second that have the peak's 3.4 MB/s, and 200 look-ups that need a barrier. A healthy one takes 40 ms.
Three followers are cut off for 12 s. One run of each, and each row includes those above it.

| Change | Commits of the six others | p90 and maximum in the 5 s after the return | Maximum when a follower's link falls to 2.3 MB/s |
|---|---|---|---|
| Before | 512 to 1,974 | 455, 970 ms | 1,030 ms |
| Shuffled order, and the verdict | Within a factor of 1.5 | 455, 730 ms | 440 ms |
| A window of 1 MiB, in messages of 64 KiB | The same | 115, 165 ms | 455 ms |

## Real processes
`go test ./internal/bench/storebench -bench Digests -benchtime 1x -nodes 9 -digest-rate 3000 -workers 130 -pause-duration 30s`, with phases of 6 or 8 s, on six cores of a
shared AMD EPYC VM. The nodes and the clients saturate those cores, so a returning node takes CPU time from all others. The peak's rate needs a larger machine, and was not run.

Three followers were stopped for 30 s. Commits in the first phase after their return, in ms, in the order of the runs:

| Code | p50 | p90 | Maximum | p50 before the fault |
|---|---|---|---|---|
| Without the iterator below | 19 | 466 | 969 | 21 |
| Before | 26 | 561 | 1,287 | 21 |
| With the iterator | 43 | 235 | 564 | 34 |
| All changes | 78 | 439 | 1,198 | 66 |
| Before | 2,947 | 4,800 | 6,852 | 57 |
| All changes | 62 | 505 | 1,086 | 22 |
| Before | 73 | 1,026 | 2,006 | 26 |

The return is better in each pair, and still not free. In the next phase the median was 61 and 39 ms with all changes, against 34 and 19 before, perhaps because the catch-up takes longer.

**A slow leader is still open.** Stopped for half of the time, it raises the median from about 23 to 36 ms. A leader now hands over if its timers are far later than
its peers' and proposals take over 20 ms. That rule **did not act in any of the three runs that checked it**, two at 1,000 commits a second and one at 3,000.
Which of its two conditions failed was not examined. Only a unit test covers it.

**Wrong guess:** that the window was the whole cost of a catch-up. The log had 1,700 small entries a second, and the leader searched for each of them in its only loop.
One iterator now reads a range. Its first version failed on an unreadable table that held only older entries, so a failed step now repeats the search.

## Other changes, not measured under load
- **Recodes.** By reading, every node recoded at 64 MiB/s or more after a return, however slow the commits: about 180 MB/s in each direction of each link. Those that only save space now start at 8 MiB/s.
- **Watches** move by the median node instead of the fastest, and avoid nodes that lag.

## What stands in the way
- The CPU time of a commit follows the rounds, not the commits: nine nodes took 1,450 µs for each at 3,000 a second, and 740 to 840 at 6,000. Both filled the cores. Fewer rounds need a wait, which costs latency.
- Until a silent node is noticed, after 0.3 s, its commits wait. The loss of the leader costs an election.
- Nodes that need a snapshot can all choose one source. A node that is silent or stores shards slowly still lowers k.
