# A one-way cut of node 1 failed `purge` and `verify`

**Found by** an independent tester (a model) of suspected bugs.

**Symptom.** Both exited with `context deadline exceeded`, although two nodes could commit.

**Cause.** Admin requests always went to the first node that reported no fault.

**Fix.** `CallWritableNode` prefers the leader. While no node can commit, or after the code Unavailable, it tries the others for 10 s. An
admin request first passes a barrier, and a listing that is repeated skips what it has delivered. `purge` withdraws the title, and then
still waits for the cut node to erase its shards, as it does for any node that is not lost.

**Cost.** The leader serves the listings. Not measured.

**Test.** TestAdminRequestsSurviveACutOfOneNode.
