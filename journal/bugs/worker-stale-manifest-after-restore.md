# After a restore, a worker published segments from its old manifest

Found by an independent tester (a model) of the operator's tools. Another worker, with other settings, had probed the title again. The stored
audio had 624 decoder errors.

**Cause.** Workers cached manifests by key without expiry, and never learned of a restore.

**Fix.** A store client counts its streams that start or end. A restore restarts every node, so it changes this epoch before any
answer arrives. Manifests are cached for one epoch. A task whose epoch has changed compares its probe with the stored one before a
publish, and fails with `busy` if they differ. It compares again afterwards, since a retried publish can reach the restored store:
it then stores a missing manifest again, or supersedes the version.

**Rejected.** Counting rollbacks of the applied index: a worker that reconnects after the restored store has caught up sees none.

**Cost.** After any restart of a store node or loss of a connection, a worker reads the manifests in use again. Not measured.

**Test.** `TestRestoreNeverMixesTwoProbes`, `TestWatcherReportsARestoreButNotARestart`.

**Follow-up.** A publish that waited through a restore stored its manifest again, so URLs of a generation that the restore had undone answered 200
(`TestRunningGatewayServesARestoredStore` failed in 2 of 12 runs on a loaded machine). A publish that still runs in a new epoch is now cancelled and
checked again, and only a publish stores the first source record of a version without a manifest. That adds one commit to the first probe of a
plain file. `TestPublishThatWaitsThroughARestoreAddsNothing` shows it.
