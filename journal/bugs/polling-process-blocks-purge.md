# A process that only polled blocked purges

- **Found by** an independent tester (a model): a fourth node behind a firewall, never added, kept a purge from returning for the 45 s observed.
- **Cause:** any recent poll kept the log from being erased, whether or not its sender advanced.
- **Fix:** a peer delays an erasure only for 10 s after it has last advanced or been caught up. The purge still waits for each member's own erasure. A removed node also
  stops copying the log, which gave it values that no purge would erase. The tester had that as a lead, and the simulation confirmed it.
- **Rejected:** retaining the log only for members. A node that copies a large index for a growth would start again after each purge, and a full store purges all the time.
- **Cost:** a recovering node that stalls for 10 s during a purge needs a snapshot.
- **Tests:** `TestScenarioOnlyAnAdvancingPeerDelaysAnErasure`, `TestScenarioRemovedNodeCopiesNoLaterEntries`, and the planted bugs `erasure-waits-for-any-poll` and `removed-node-copies-log`.
