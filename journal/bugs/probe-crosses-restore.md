# A probe's publish, or a paused worker's, could cross a restore

Suspected by an independent tester (a model) of the core. Tests with a store in memory show three cases; none was tried on the real programs.

| Case | Cause | Fix |
|---|---|---|
| A manifest without its pages. Those of a review cannot be rebuilt | The restore undid the pages, and the manifest's retry reached the restored store | All objects of a probe name one epoch, and the whole probe is published again if that ends |
| A manifest in a generation that the restore had undone | A first probe had no stored manifest to check | In a new epoch it checks that the previous generation is still superseded or purged |
| A paused worker's segment | Its retry could precede its next check for a restore | The publish names the epoch in which the store held its manifest |

A publish that names an epoch commits only through a node whose stream is at least that old, and the request names that node's process. A restore
restarts every node, so no such commit reaches a restored store.

**Earlier attempt.** A check every 5 ms only narrowed the race. A commit that won it was followed by a new manifest or a supersession, which
are now deleted.

**Cost.** A publish is repeated if every node that can commit has reconnected during it. Not measured.

**Tests.** `TestPublishOfAnEpochNeverCommitsInARestoredStore` with real store nodes, and internal/worker/executor/probe_restore_test.go.
