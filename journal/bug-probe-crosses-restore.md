# A probe's publish, or a paused worker's, could cross a restore

Suspected by an independent tester (a model) of the core. Tests with a store in memory show three cases; none was tried on the real programs.

| Case | Cause | Fix |
|---|---|---|
| A manifest without its pages. Those of a review cannot be rebuilt | The restore undid the pages, and the manifest's retry reached the restored store | The whole probe is published again if a restore can have happened meanwhile |
| A manifest in a generation that the restore had undone | A first probe had no stored manifest to check | In a new epoch it checks that the previous generation is still superseded or purged |
| A paused worker's segment | It reconnects after 12 ms at the earliest, and checked for a restore every 200 ms | It checks every 5 ms |

**Remains.** The last fix narrows a race. Only a commit that names the store's history would close it, which changes the protocol. If the
commit wins, the check after it still stores the manifest again or supersedes the version. A worker that dies between a review's manifest and the
repeated pages leaves them missing.

**Cost.** A timer of 5 ms during each publish. Not measured.

**Tests.** `internal/worker/executor/probe_restore_test.go`. `TestRestoreNeverMixesTwoProbes` now runs on a simulated clock, with the same
expectations, because its commit must precede the next check.
