# Power loss and partitions on real machines

A killed process keeps its page cache, so only a power loss shows whether a sync is missing. This run used 110 virtual
machines: 5 store nodes, 2 schedulers, 2 gateways, a load generator and 100 single-core workers. The workload was `scatter`
at load 0.80 with the 1 s cost and real segment sizes, for 150 s, with a recorded history.

| Trace time | Fault | Late must segments | Longest wait |
|---|---|---|---|
| 20 s | Power loss of one store node, restarted after 5 s | 0 | 2.4 s |
| 35 s | Two store nodes cannot send, for 8 s | 0 | 2.3 s |
| 50 s | One scheduler cannot receive, for 8 s | 0 | 2.6 s |
| 65 s | Two store nodes and five workers cut off, for 8 s | 1 | 3.8 s |
| 79 s | Clocks of stores, schedulers and gateways jump by -4 to +4 hours | 0 | 2.4 s |
| 90 s | One store node loses 10% of its packets, for 10 s | 0 | 2.3 s |
| 103 s | One store disk limited to 20 operations a second, for 10 s | 0 | 2.7 s |
| 125 s | Power loss of all store nodes, restarted after 3 s | 127 | 6.5 s |

The late segment at 65 s was 1080p, which takes up to 2 s. If its worker is cut off in the second half of the encode, a
second encode cannot end within 3 s. After the full power loss the store had a leader 0.85 s after the restart.

Afterwards all workers were destroyed, two store nodes were stopped and erased, and the gateways were restarted. All 11,992
segments that had been reported ready were fetched again, and P1, P2 and P3 had no violation. The checker also flagged 237
demand responses whose must window was `busy`. Those that were examined fell in the time when no store node was running.
