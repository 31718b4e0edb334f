# Two stores can commit after a partial restore

**Found by:** a review (by a model) of the journal and the documents.

**Tried:** A store moved from nodes 1 to 3 to nodes 4 to 6. Then 1 to 3 were restored from before the move, with only
themselves in `--peers`. While 4 to 6 ran, the restored nodes did not become ready. While 4 to 6 were paused, they did; on
waking, 4 to 6 exited, named the restore and kept their disks.

**Result:** No fix is possible. The restored nodes have no record of 4 to 6 and get no message from them, so their inputs
equal those of a correct restore. Nodes 4 to 6 have the inputs of a finished move. Stopping either side would stop the
correct case. The documented restore, which stops all nodes first, does not get here.

Evidence that the directories are copies does not help, because those of a correct restore are copies too. A new series for them would
keep the two stores from sharing URLs, but not from both committing, and [that attempt](restore-gives-second-version.md) was undone.

**Fix of the harm:** Both still commit, but in different [epochs](../restore-epochs.md), so they share no URL of a new segment. The operator supplies the missing input:
with `--restored` the live nodes exit at the first contact, and without it the copies do. The flag is stored with the epoch, so a later restart without it does not reverse the outcome.
A backup inherits that mark, so the live nodes yield only to an epoch that they do not know.

**Tests:** `TestOnlyADeclaredRestoreOfRemovedNodesStopsTheLiveStore`, `TestScenarioUndeclaredCopyOfRemovedNodesExits`.
`TestBackupOfRemovedNodesCommitsNothingWhileTheStoreIsCutOff` is expected to fail. Only making every copied majority wait for `--restored` would pass it, which
would stop each documented move of all directories, and each restore without the flag.
