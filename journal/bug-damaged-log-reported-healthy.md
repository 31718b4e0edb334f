# Open: a store node with flipped bits in its Raft log was reported healthy

**Found by** `soak` seed 7300001 on [overloaded cores](bug-soak-reports-gateway-leak.md), once.

**Symptom.** At 688 s, store node 4 of nine got `flipped-bits`. It restarted, completed a scrub and reported itself healthy, so at 707 s the run emptied four other disks.
Within a second, node 4 quarantined its Raft log as damaged. With five logs lost, the store stopped for the remaining 90 s, and advised `purge --unreadable`.

**Probable cause,** from the logs only. Neither the start nor the scrub read the damaged part of the log, and the first read came when the empty nodes copied it.
docs/guarantees.md counts flipped bits among the f faults until a read or a scrub has found them, but here a complete scrub had not.

**Attempts.** None yet, and there is no test.
