# Slow, silent and failing store nodes

[store-grants.md](store-grants.md) replaced these rules for writes. Reads keep them.

## The problem

A coded publish involves every node, so one bad node would delay them all. A heartbeat timeout does not help with a slow
disk, whose node answers heartbeats, and takes 2 s for a paused one.

## The design

- A request that needs r responses goes to r nodes, and to more after a hedge delay: 25 ms, plus twice the mean latency, plus
  four deviations. A fixed delay would double the work of a store that is merely overloaded.
- A coded write waits for its last nodes for 75 ms plus twice the time that the first k took, and then encodes again with a
  smaller k. Always sending one spare shard would need no second round, but costs 2.5 instead of 1.67 disk bytes per byte on
  five nodes, for good. That option was not built.
- A node with an overdue request gets no new ones until it answers.

With two of five followers paused under 100 publishes a second of 750 KB, on a heavily shared machine (two runs each), the
slowest publish took 3.2 and 5.9 s with only the heartbeat timeout, and 0.53 and 0.56 s with these rules.

## What went wrong

**Stalls fed on themselves.** At first every overdue request also earned its node a penalty of four times that latency. On a
saturated machine, 25,700 of one node's 73,000 coded publishes then had to be recoded, which added load. Now only a node that
stalls twice within 100 requests is penalized. That run was not repeated on an equally loaded machine.

**A bad disk caused endless recoding.** A node with a slow or failing disk looked available between its failures, so
degraded entries were recoded, came out degraded again, and were queued again. The faults were injected into one of five nodes
with `strace -e inject`. Latency of a publish plus a read, p50 / p99 in ms, two alternating runs on the shared machine:

| Fault | Before | After |
|---|---|---|
| None | | 51 / 118, 25 / 68 |
| Each `fdatasync` takes 400 ms | 89 / 330, 77 / 1,052 | 23 / 191, 17 / 131 |
| `pwritev` fails with `ENOSPC` | 526 / 1,047, 321 / 590 | 45 / 126, 36 / 108 |

Two changes went in together: recoding waits until all nodes have been available for 3 s, and a node reports for 2 s after a
failed write that it accepts no shards.

**After an election, paused nodes looked as good as live ones.** While there is no leader every coordinator is overdue, and
the hedge delay grows to its cap of 1 s. The next publishes then tried the paused nodes first, and the slowest took 2.4 s
although the election took 0.5 s. Ranking nodes with missed heartbeats last did not help (2.3 s or more in four of six runs), because
a worker sends only one heartbeat a second. Ranking nodes with an unanswered request last did not help either (seven of
eight), because for a few milliseconds after the election that describes the live nodes too, and a request kept its first
ranking. Ranking the remaining nodes again at each hedge fixed it: 0.96 to 1.07 s in eight runs on the shared machine.

**Hedges multiplied the writes during an election.** Each stalled publish reached every live coordinator, and each wrote all
shards. A repeated publish of a large object now passes two read barriers first, and usually finds the entry. With four of
nine nodes paused, leader included, a survivor stored 172 to 175 MB instead of 209 to 210 MB for the same 300 segments.

## Outage

The slowest publish when f nodes fail, leader included, under 100 publishes a second of 750 KB. Three runs on an otherwise idle
32-vCPU machine, before the change of ranking above, with
`go test ./internal/bench/storebench -bench Failure -benchtime 1x -nodes N`:

| N | Killed | Paused |
|---|---|---|
| 3 | 44-48 ms | 0.54-1.03 s |
| 5 | 69 ms (one run) | 1.03-2.37 s |
| 9 | 145-148 ms | 0.92-1.03 s |

While one of five nodes refilled an empty disk at the default repair rate (`BenchmarkRepair`), the p99 of a publish plus a read
was 17 to 21 ms, against 18 to 20 ms without a repair.

## Checking the tests

With the abort of uploads disabled, the stress test of reclamation still passed: commits nearly always won the race.
`TestLateCommitOfReclaimedShardsIsRejected` holds the receipts back until the shards are freed, and fails without the abort.
