# A store node with flipped bits in its Raft log was reported healthy

**Found by** `soak` seed 7300001 on [overloaded cores](bug-soak-reports-gateway-leak.md), once.

**Symptom.** At 688 s, store node 4 of nine got `flipped-bits`. It restarted, completed a scrub and reported itself healthy, so at 707 s the run emptied four other disks.
Within a second, node 4 quarantined its Raft log as damaged. With five logs lost, the store stopped for the remaining 90 s, and advised `purge --unreadable`.

**Cause.** A start read only the entries that it replayed. The first read of the others came when the empty nodes copied them.

**Fix.** With three or more nodes, a start reads the whole log, so the node replaces a damaged one before it is healthy. The soak was not repeated.
Bits that flip while a node runs are still found only by a read, a compaction or the next start, because a scrub does not read the log.
That stays open, as `scrub_skips_raft_log` in e2e/knownbugs. No fix for it has been tried.

**Cost.** Each start reads the log, which normally holds at most 128 MiB.

**Test.** `TestStartFindsADamagedEntryThatItDoesNotReplay`.
