# Store nodes grant bytes, and workers write the shards

## The problem

With 800 single-core workers and real video, commits stopped after about 30 s on 9 store nodes, with no injected fault. The
nodes kept receiving 75 to 120 MB/s. One overdue call left a live node out, k fell to 1, whole copies were written, and those
were hedged. This was the second collapse. The fixes in [store-overload.md](store-overload.md) were limits for each sender, and
800 senders at their minimum of one segment each still queue seconds of traffic. Heartbeats wait behind it, so every timeout fires.

Single runs of `collapse_test.go` at 120% of the links' capacity, with switches in f3079a9, chose the direction:

| Variant | Goodput |
|---|---|
| f3079a9 | 8 to 15% |
| Raft first; no heartbeat disconnect; earlier refusal | 3 to 9% |
| k fixed; no publish hedges; both | 56%; 38%; 94% |
| Receiver's credit, and k not lowered for slow nodes | 85 to 88% |

## The design

- **Grants.** A write is announced by its size, and is sent when the node grants it. A read waits in the node, and its receiver
  acknowledges it. The order is priority, then deadline. Writes up to 16 KiB need no grant while the node has no queue.
- **The limit on bytes in transit** follows the delay, as in LEDBAT, so no link rate is configured. Each stream has a fair share
  of it, and overdue grants expire, so a slow or paused client blocks no other. A fixed 64 MiB bounds what waits for the disk.
- **The nodes choose k**, by majority vote, and push changes to their clients. A client that cannot reach a node uses a coordinator.
- **A node's speed** is its ingest plus the speed of one write, which under processor sharing is its spare capacity. So a node
  need not be saturated to be compared. A node that is left out still gets a shard that nobody waits for, which shows when it has recovered.
- **No publish is hedged.** The congestion window and the straggler timeout are gone. Reads keep their hedges and their budget,
  which is a share of the traffic and so holds for any number of clients, but go only to nodes without a queue. The pacer stays:
  it batches messages, and limits no load.

## Results

Nine nodes with inbound links of 20 MB/s, and 800 modelled workers at three times the capacity, over loopback sockets in one
process on an otherwise idle 32-core machine. Ranges cover three intervals in each of three alternating runs.

| | Goodput | Roofline | Changes of the leader in the nodes' logs |
|---|---|---|---|
| f3079a9 | 0.0 to 0.1 MB/s | 66 MB/s | 142 to 152 |
| First version with grants | 81 to 89 MB/s | 92 MB/s | 15 to 17, of which 9 are the first election |

The same test gave 0 to 67 MB/s on a machine with a load average of 50 to 60, where the whole process stalls. So the tests
in the repository run the real nodes, gRPC and files in virtual time (`testing/synctest`), over simulated FIFO links with a round
trip of 10 ms. They have no packet loss, and disks take no time. Single runs with 800 workers, links of 5 MB/s and 100 KB segments:

| At three times the capacity or more | Share of the roofline |
|---|---|
| Nine nodes, from 2 s after a restart of all workers | 96% |
| The same **without grants** | 0%, with 26 MB queued at a node instead of 0.3 |
| The same through a coordinator, with grants | 67% |
| Leader paused, against eight nodes | 96% |
| Leader at a tenth of its speed, against eight nodes | 96% |
| The same **without the comparison of speeds** | 13% |
| Four nodes dead, against k = 1 | 98% |
| CPU as the limit: one queue for both directions, 15 µs a packet, 300 KB segments | 87% |
| The same through a coordinator | 36% |
| Reads: 20 gateways with 256 each, one gateway slow and one paused | 95% or more |
| The same **without grants** | 29%, then 4%, and no publish commits |

In virtual time f3079a9 still fails the 120% case of `collapse_test.go`, at 19%, but recovered from the 3 s stall in one run.

With a fifth of the workers urgent, their publishes take 0.35 s at most while the others wait for seconds.

## Who writes the shards

[store.md](store.md) chose a coordinator by counting packets for 4 KB objects, and that still holds for them. For video, a
coordinator makes the nodes move 4.2 bytes for each byte instead of 1.8. `BenchmarkPublishPath` on nine nodes at 200 publishes
a second, three runs on the idle machine. The CPU times include waking idle cores, and the store's are mostly Raft's.

| | Worker's CPU | Store's CPU | p50 | p99 |
|---|---|---|---|---|
| 750 KB, **worker** | 6.6-7.3 ms | 27-30 ms | 5.8-7.0 ms | 10.7-12.5 ms |
| 750 KB, coordinator | 1.6-1.8 ms | 33-35 ms | 8.2-9.4 ms | 13.9-15.9 ms |
| 32 KB, **worker** | 2.7-3.0 ms | 20-23 ms | 4.4-4.9 ms | 6.4-8.0 ms |
| 32 KB, coordinator | 1.0-1.1 ms | 21-24 ms | 4.8-5.6 ms | 6.9-8.0 ms |

So the worker pays 7 ms for a segment with its audio, about 0.5% of an encode, for 2.4 times the capacity of a CPU-limited store.
The commit goes straight to the leader, which wins back the round trip of the grant. `--publish-via-coordinator` selects the other path.

Receipts now outlive store processes. After a restore from a backup, a paused worker could have committed receipts whose shards
were gone, because their log indexes lie in the restored store's future. A commit therefore names the process that it expects to
reach. `TestCommitOfShardsThatARestoreDroppedIsRejected` fails without that check. A review found the same fault after the
loss of a majority of the disks, where the surviving process stays the same. So each receipt also carries its holder's nonce.

## Cost below overload

Five nodes, three alternating runs on the idle machine.

| | f3079a9 | With grants |
|---|---|---|
| 800 clients, 25,000 publishes of 4 KB a second: CPU for each | 644-677 µs | 635-658 µs |
| Their p99 | 149-268 ms | 84-96 ms |
| 4 clients saturate with 4 KB, fixed allowance of 32 KiB without grants | 66,800-68,800/s | 53,000-54,700/s |
| 4 clients saturate with 750 KB | 1,278-1,484/s | 1,192-1,371/s |
| The store's CPU for each of those | 7.8-8.4 ms | 5.4-5.7 ms |
| Reads of 750 KB | 2,459-2,561/s | 2,502-2,554/s |
| Idle publish, event and read of 750 KB, p50 | 8.0-8.6 ms | 7.5-8.0 ms |
| Slowest publish when two followers are paused, light load | 260-279 ms | 325-370 ms |

The third row led to an extra allowance of 0.1 s of a node's ingest, shared by its streams. Its gain was not measured.

## What went wrong

- **A slow leader** held the store at 1% of its roofline for 8 s although it was left out, because Raft went through its link. It now
  hands over. Its own vote came too late for that, since it heard no majority, so it follows the others' votes.
- **Repair filled links that no grant covered:** the repairer's own. A node that had been left out kept recoding, delayed its own
  grants, looked slow, and was never included again. Repairs now take grants from their own node too. Counting those against
  other nodes' repairs would deadlock.
- **Cancelling the optional shard** at the commit hid the speed of any node whose latency was a little higher. It now gets 250 ms.
- **A queue makes a slow node silent.** Uploads then left it, it answered again, and was flooded again, with waits of up to 2 s in
  three of four runs. A node that was silent must now show its speed first.
- **The first target was 50 ms plus 200 ns a byte for a whole transfer.** On 100 real machines with store links of 100 Mbit/s, that
  kept 2 MB, or 170 ms, in a link. At 70% utilization the nodes logged 1,178 changes of the slow set, and commits took 0.2 to 0.5 s.
  A whole transfer's time cannot tell a queue from a slow sender, so a small message now precedes the data and measures the queue alone.
  Exclusion got hysteresis in the same change. In a simulation of that setting the p99 of a publish fell from 835 to 440 ms, but the
  simulation never showed the changes of the slow set. The next real run, which also had the four fixes above, logged none, and
  commits took 23 to 45 ms. With four nodes dead, the survivors' links were 85 to 90% full. That is one run each.
- **Soon work in a class below must work** waited for up to 31 s in that run, long past its deadline, and its workers took no claims
  meanwhile. It now ranks by its slack in the same class.
- **A target of 30 ms** for that queue left the CPU-limited case at 83.8%. 40 ms gives 86.6%, and 50 ms 87.2%.
- **Subtracting each client's shortest round trip** keeps distant clients from closing the limit. Clients that start during an overload
  measured the queue as distance, and urgent publishes took 405 ms instead of 300. Only heartbeats without a queue count now.
- **Silence of 200 ms** instead of 400 shortens the slowest publish after a pause from 0.7 to 0.95 s to 0.4 to 0.6 s. But leaving a node
  out repeats every upload in progress, so only nodes with less than one write in progress use it.

- **Queues on the workers' links** closed the limit of idle nodes: with originals, publishes waited 0.3 s at 5 MB/s. With 130 ms added
  to every worker's link in simulation, the store carried 9.3 of 12.5 MB/s and reported that as its capacity. A node's heartbeats to its
  peers now tell whether the queue is its own, and the p99 fell from 1.07 to 0.48 s. Heartbeats overlap on a full link, so they echo a clock reading.
- **Elections with four of nine nodes dead** need every vote, and their time slots of 30 ms are shorter than a link's queue. In simulation
  they took 0.3 to 3.9 s. A tie-break among pre-votes alone gave up to 1.5 s. With a wait of 300 ms after each vote, 5 of 64 still took
  1 s or more. Yielding to each rival, and 200 ms between pre-votes, brought all of 80 to 0.64 s or less.
- **The recovery check was at the physical limit.** The workers hold up to 7.5 s of capacity, which at 30% load cannot drain in 10 s at
  the required 85% of the roofline. The load is now 10% during those 10 s, and 30% afterwards.

## A dead node during a drain

While two of five nodes drain, only three take shards, and f + 1 is three. Letting commits count draining nodes would change how
old logs replay, and such a commit could land between the last audit and the removal. Instead the leader commits a suspension of the
drain, and its end is a membership change, which repeats the audit.

## Connections

A store machine was seen to hold 2,500 connections with 800 workers. With 100 workers, the machine held 1,440 while the store process
had 170 descriptors, so most are not the store's. It holds one for each worker, which direct shard writes need, and nothing was changed
there. A worker's heartbeat now carries the node's state only every 5 s, and a store without a leader is no longer polled.

## Open

- At k = 1 on 100 Mbit/s links, where one 1080p copy takes over 0.1 s, a minute had two needless elections.
- A node whose publishes never stop queueing repairs nothing.
- A node at [70 to 80%](bugs/moderately-slow-store-node.md) of the others' speed stays in, and sets the pace.
- The capacity that schedulers get is known only after a second of saturation.

## The handover of a slow leader

`TestSaturatedLinksWithOneBadNode/slow` failed at times, with commits at too low a k. Its limits are unchanged.

| Change | Handover after the fault | Failed runs |
|---|---|---|
| None: Raft waits for an acknowledgement, which the slow link delays beyond the transfer's timeout | 2.1 to 5.8 s | 1 of 6 |
| The successor is told to campaign at once | 1.8 to 2.9 s | 1 of 16 |
| Also, a new leader is not left out by the fast rule in its first 3 s | 1.7 to 3.8 s | 0 of 16 |

In the second row's failure, the new leader replicated the backlog of commits, looked slow, and was left out too. These counts are
too small to rule out a rare failure. Neither change has run on machines.

## A stall of 200 ms on a busy node

`TestLargeSegmentsOnSlowLinksCauseNoExclusionAndNoElection` failed in 4 of 20 runs. Three left the stalled node out, apparently because
its peers counted as idle and used the short silence timeout. [store-slow-nodes.md](store-slow-nodes.md) has the fix. Restricting the timeout to nodes that write
for under a tenth, or two thirds, of the time ended it (32 runs), but delayed the exclusion of a slow follower beyond its test's 1.5 s in 4 of 19 runs, so both were reverted.
The fourth measured a low goodput: over 5 s, or 50 commits, it ranged from 9.5 to 12.75 MB/s on a link of 12.5. The test now applies
the same limit to 15 s. 20 runs then gave 11.6 to 12.2 MB/s.
