# Failover in under a second without spurious elections

## Problem
No segment becomes ready without a leader, and a must segment has 3 s, of which the encode takes 1 to 2. But store nodes
can share their cores with encoders, so a short timeout must not depose a leader that is merely slow.

## Options
etcd's timer fires at a random time between one and two timeouts, and draws it from `crypto/rand`, so a seed would not
replay. The replica therefore ticks `RawNode` only on the leader, and calls `ForgetLeader` and `Campaign` itself.

Simulated time until every surviving node has committed, after the leader and f-1 others fail. 300 seeds over 3, 5 and
9 nodes, with round trips and syncs of about 3 ms; median / maximum:

| First campaign | Paused | Cannot send | Cannot receive |
|---|---|---|---|
| 500 ms, plus 10 to 120 ms at random | 0.58 / 1.06 s | 0.58 / 1.04 s | 1.20 / 1.66 s |
| **500 ms, plus a 30 ms slot per node** | 0.60 / 0.73 s | 0.60 / 0.72 s | 1.23 / 1.69 s |

With f nodes down a candidate needs every remaining vote, so two candidates both fail. Slots cost 25 ms in the median,
because dead nodes have slots too, and remove 0.3 s from the maximum.

- **A closed connection skips the timeout.** After a kill, commits resume in 0.11 / 0.21 s. Pre-vote makes a false
  signal harmless.
- **A leader that cannot receive** keeps sending heartbeats, so it first has to notice the loss of its quorum, which takes
  0.5 to 1 s. Halving that check would also halve the stall that a healthy leader survives, so it stays.
- **A leader with a stalled disk** delays nobody else (0.04 / 0.08 s): log writes are asynchronous, and the followers form
  a quorum without it. It cannot apply its own proposals, so it hands over after 250 ms, but only if a majority is ahead
  of it. Nodes that share one slow disk therefore do not pass leadership around.

## Real processes
Five store nodes under `playhead up` on a shared 32-core VM with a load average of about 70, and one client fetching cold
segments in a loop. Six trials each:

| Fault | Until a survivor reports a new leader | Longest gap between segments |
|---|---|---|
| SIGTERM of the leader | 19 to 37 ms | 19 to 28 ms |
| SIGKILL of the leader and the next node | 84 to 113 ms | 76 to 114 ms |
| SIGSTOP of the leader and the next node | 563 to 580 ms | 309 to 724 ms |

With the five stores and 16 busy workers confined to two of those cores, 120 s and 5,039 segments caused no election.
Timeouts count ticks, so a starved follower's clock stops with it, and pre-vote requires a majority to miss the leader.
