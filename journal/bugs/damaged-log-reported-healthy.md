# A store node with flipped bits in its Raft log was reported healthy

**Found by** `soak` seed 7300001 on [overloaded cores](soak-reports-gateway-leak.md), once.

**Symptom.** At 688 s, store node 4 of nine got `flipped-bits`. It restarted, completed a scrub and reported itself healthy, so at 707 s the run emptied four other disks.
Within a second, node 4 quarantined its Raft log as damaged. With five logs lost, the store stopped for the remaining 90 s, and advised `purge --unreadable`.

**Cause.** A start read only the entries that it replayed. The first read of the others came when the empty nodes copied them.

**Fix.** With three or more nodes, a start reads the whole log, so the node replaces a damaged one before it is healthy. The soak was not repeated.
Each scrub also verifies the tables and the manifest of the log and of the index, and flushes the log, which replaces its write-ahead file.
It opens the files itself, because pebble's block cache hides damage. With fewer than three nodes, it logs the damage and keeps the files.

**Fault of the first fix,** found by a review (by a model): EIO in an obsolete table of the log prevented the start. The node now starts, and reports a disk fault.

**Faults of the scrub,** found by an independent tester (a model). It counted two EIOs as damage, so 3 s of EIO on all nodes quarantined every intact
database. A start and a read of the log did the same in 97a6821. No error of the operating system counts as damage now.
A scrub on a full disk also blocked the exit: `TestBlockedScrubEndsWithItsContext`.

**Cost.** Each start reads the log, which normally holds at most 128 MiB. Each scrub reads the log and the index once more, within its rate limit.

**Tests.** `TestStartFindsADamagedEntryThatItDoesNotReplay`, `TestScrubReplacesADamagedDatabaseOfARunningNode`, `TestScrubFindsNoDamageDuringCompactions`,
`TestPeriodicScrubReplacesADamagedRaftLog` and `TestUnreadableTableFailsTheScrubButNotTheStartAndIsKept`.
