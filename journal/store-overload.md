# Congestion collapse of the store

[store-grants.md](store-grants.md) replaced the window and the hedges of publishes.

## The problem

On real machines, 1,000 workers with a 23.5 ms encode and 4 KB segments offered about 42,000 publishes a second to 5 store
nodes whose network carries about 35,000. The links saturated, Raft heartbeats were lost, and there was no leader. The commit
count stayed frozen for over 90 s, until the workers were killed. The logs showed only "electing a leader", "no heartbeat
response for 2s" and watch failovers.

Each worker had up to 256 publishes in flight. Each publish was hedged to all 5 nodes, and each of those coordinators hedged
its copies to all 5: up to 25 transfers where 3 are needed. Rejections were retried within 2 to 100 ms, and every disconnect
sent everything again. The hedge delay adapts only on a success, so it did not grow during the outage.

## Reproduction

`go test -v -run 'Overload|WithoutLeader' ./internal/store` runs 5 nodes in one process over loopback sockets. One rate
limiter covers all reads of a node, Raft included. It adds queueing delay but drops no packets. Amplification is all bytes
that the nodes received, divided by the bytes committed (in the last row, offered). All runs here shared a 32-core machine
with a load average of 30 to 55.

| Workload | Before | After, 3 runs | Minimum |
|---|---|---|---|
| 40 clients, 10,000 objects of 4 KiB, 1.5 times the link rate | 232, 241 and 422 commits in 60 s; 524x to 956x | All in 12.1 to 13.6 s; 4.1x to 4.8x | 3x |
| 20 clients, 100 objects of 750 KB at once, 10 MB/s links | 48 commits in 60 s; 83x (1 run) | All in 9.3 to 12.1 s; 6.2x to 7.8x | 2.33x |
| 3 of 5 nodes stopped for 4.7 s | 63x to 72x | 0.30x to 0.36x | 0 |

With the race detector the first two rows reached 5.0x and 11.5x. The tests' limits, at first 5x and 15x, are therefore 10x and 25x.

## What was tried

- **State check and backoff.** No publish is sent to a node that is silent or whose last state says that it cannot commit. A
  retry that would transfer the object again waits 100 to 400 ms, with jitter.
- **Hedge budget**, for publishes, copy writes, lookups and shard reads: a burst of 8, plus 2 a second, plus 0.1 for each
  success. Replacing a call to a silent or overdue node is free, so the first hedge that wins releases all others. A call that
  is 100 ms old triggers a heartbeat, so that a worker finds a paused node without budget too.
- **Congestion window** for each client's publishes. It starts at 32, halves down to 4 on a failure or on a latency of 150 ms
  over twice the minimum, and grows only while it is full. At the minimum, 1,000 workers queue 4,000 publishes, which is
  114 ms at 35,000 a second. An election needs 500 ms of silence. `Publish` is admitted before `PublishBatched`.

| 4 KiB objects, 1 run each | Overloaded links | No leader |
|---|---|---|
| State check and backoff alone | 312 commits in 60 s; 704x | 1.73x |
| With the budget | All in 16.0 s; 5.8x | 1.80x |
| With the window | All in 20.0 s; 7.2x | 0.63x |
| With both | All in 11.2 s; 3.9x | 0.62x |

The first version held a window slot for a whole publish and began its backoff at 2 ms. It gave 4.4x without a leader, because
32 publishes kept retrying until the next heartbeat. Now each attempt takes a slot, and keeps it during its backoff.

Counting requests was a wrong guess: with 750 KB objects the store still collapsed.

| 20 clients, 300 objects of 750 KB, 1 run each | Result |
|---|---|
| Window and budget count requests | 6 commits in 60 s; 668x |
| The window also counts 1 for each 64 KiB | 299 in 60 s; 13.2x; 109 heartbeat timeouts |
| And a node sends its state after receiving 64 KiB, at most every 100 ms | All in 51 s; 11.2x; no timeouts |
| And the budget also counts 1 for each 64 KiB (**chosen**) | All in 28 s; 6.2x |
| Chosen, with a hedge delay of up to 5 s instead of 1 s | All in 24 s; 5.1x |
| Chosen, with no hedges while the hedge delay is at its maximum | All in 21 s; 4.5x |

The last two were rejected, because an overloaded client would stay on a paused node until the 2 s disconnect.

## Cost

`internal/bench/storebench`, with real processes. One run each, unless several are listed.

| | Before | After |
|---|---|---|
| Longest publish when the leader and a follower are killed | 76 ms | 102 ms |
| When they are paused | 1,030 ms | 1,179 ms |
| When two followers are paused | 202 ms | 308 ms |
| Idle publish, event and read of 4 KiB, p50, copied and coded | 5.1 and 4.9 ms | 4.7 and 5.3 ms |
| Publishes a second, 4 KiB, coded | 27,600 | 31,500 |
| Publishes a second, 750 KB, coded, alternating | 976, 905, 506 | 805, 467, 719 |

The last row is lower in two of three pairs, but the machine's noise is as large as the difference.
`playhead-bench chaos --scenario destroy-minority` reports no violation.

## On real machines the first window was a regression

The full-rate rehearsal of [scale-runs.md](scale-runs.md), one run each. Letters name sets of machines, which differ in speed.

| Version | Machines | Cold wait p99 | Late |
|---|---|---|---|
| Before this fix | B | 1.15 s | 0 |
| Window of at least 4, halved at 150 ms | A | 9.35 s | 353,237 |
| Window of at least 12, halved at 300 ms; heartbeat after 300 ms | B | 4.40 s | 56,121 |
| That, and small batched publishes bypass the window (**chosen**) | C | 0.39 s | 0 |

A worker publishes 40 segments a second at a latency of about 150 ms, so a window of 4 starved it. A full window also admits
publishes one at a time, which undoes their batching and adds packets when the network is already full. The loopback tests limit
bytes, not packets, so they showed neither. With the chosen version and the final hedge budget they give 6.4x, 8.0x and 0.33x.

With the window of 4, 1,000 restarted workers and 62,500 viewers no longer stopped the store: it committed 26,500 segments a second.

## Open

- The chosen version was not overloaded on real machines, and none was measured with packet loss.
- Large objects still cost about three times the minimum under overload. The probable cause is that a full link makes a node
  look silent, which makes hedges free.
- The window cannot tell a queue from a lasting rise in latency, such as slow disks on a majority. A client then has 12 small
  publishes or 1 large one in flight.
- Reads have the budget and jitter, but no window and no overload test.

## Later: one window for all publishes

With small batched publishes outside the window, the first test collapsed whenever the CPU was scarce. The bypass existed
because a full window admitted publishes one at a time. Now waiting publishes are admitted only when 6 units are free, and
those admitted together go to one node. The 100 ms tick, the 3 ms request delay and the 20 ms response delay are gone. The
sender yields once before it takes a batch, in place of the 3 ms.

`TestOverloadWithSmallObjectsCausesFewDuplicates`, pinned to two cores beside two busy loops, alternating:

| Version | Commits of 10,000 within 60 s | Amplification |
|---|---|---|
| Bypass and timers | 1,626 and 2,615 | 97.7x and 56.8x |
| One window, batch admission | All, both times | 4.1x and 4.2x |

The batch admission and the yield were not measured by themselves. Below overload each publish has its own message again,
which loopback cannot price. A Nagle rule (hold publishes while one is in flight) would save those packets, but doubles the
latency of urgent work, and was not built.
