# A running node that missed a restore crashed, stopped and relabelled the restored store

- **Found by** an independent tester (a model) of the store, on real processes.
- **Symptoms:** one of three nodes was paused or cut off, the other two were restored, and it came back. The restored nodes panicked in Raft (4 of 4 runs).
  Or gateways answered 503 for every segment (3 of 3). Or a second epoch began before all new commits, and 40 of 40 ready segments answered 410 (3 of 3).
- **Cause:** only the longer of two histories can tell that they differ, and the undone one is usually longer. So the restored nodes passed its messages to Raft,
  withdrew its lost declaration and adopted its restore record. It ignored their refusals, because only a recovering node counted them. Clients took its
  applied index for the newest, and it took their positions for a rollback without asking a quorum.
- **Fix:** `replica/divergence.go`, `transport/history.go` and `checkHistory`.

  | Receiver | Refuses | Why the other rules do not suffice |
  |---|---|---|
  | Any node | A sender that is not behind and lacks its latest epoch, or the reverse | A restored node that restarts has no committed start to compare |
  | A started node | A sender that is ahead and does not record this start | A rollback of snapshots, or an accepted loss, starts no epoch |
  | A voter before its first commit | The nodes that its poll skipped, until they poll it from a position that it has | It is still at a prefix of both histories |

  A voter without a leader exits once the members outside its history leave it no majority. A starting voter that has refused a node for 2 s without
  a leader polls again, since a node that was declared lost by mistake can be the only one left for its quorum. Clients compare the nodes' epochs and
  incarnations, and follow the history that can commit, or else that of more nodes. A node reports a rollback only after a barrier.
- **Rejected:** refusing every older epoch excludes nodes that only lag. Ignoring a client with an unknown epoch misses a second restore. The epochs alone, which were the first
  plan, leave the last two rows open: the planted bugs below show each.
- **Cost:** protocol 2. A message grows by about 15 bytes, and 4 for each epoch. A client that has seen a rollback learns of it only once the store can commit.
- **Added nodes:** those of a later growth can be a quorum, which no majority refuses. They exit once a member that they rely on runs in a declared epoch without knowing them.
  Without `--restored`, both sides keep committing, in different epochs: neither may end the other, since a copy beside the store sends the same messages.
- **Tests:** `TestScenarioRunningNodeThatMissedARestoreExitsWithoutEffect`, `TestScenarioRestoredNodesRestartBesideANodeThatCannotHearThem`, `TestScenarioStartingNodeRejoinsANodeThatItsPollSkipped`,
  `TestScenarioRunningNodesThatWereAddedAfterTheBackupExit` and `TestClientsIgnoreARunningNodeThatMissedARestore`. The simulation reports the planted bugs `message-without-epochs`, `started-node-trusts-any-sender`,
  `starting-node-trusts-any-sender`, `voter-ignores-refusals` and `added-quorum-ignores-restore`.
  `TestUndeclaredRestoreBesideAQuorumOfAddedNodesLeavesOneStore` is expected to fail.
