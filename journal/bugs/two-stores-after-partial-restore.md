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

**Test:** `restore_of_removed_nodes` in e2e/knownbugs, which is expected to fail.
