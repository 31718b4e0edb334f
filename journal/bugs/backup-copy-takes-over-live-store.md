# A backup that was started elsewhere destroyed newer segments of the live store

**Found by:** an independent tester (a model) of the store.

**Symptom:** The copies had only each other in `--peers` and started 3 s apart. All live nodes became inactive, and 12 of 24
ready segments were destroyed.

**Cause:** After 1 s of silence a node polled the addresses in its index, which in a copy are the live ones. The leader
committed the start of any process with a member's ID, and the copies' repairs then replaced the live disks' shard addresses.

**Fix:** `replica/addresses.go`. A node whose own address differs from the recorded one uses no recorded address until its
start is committed, and no node uses that of a lost member. A copy commits only when each member has started in it or is
lost, so it never polls a live address. If its `--peers` do name the live store, members refuse a used directory at a new
address while the member answers at its recorded one, and the copy becomes inactive after 3 s. An empty directory still
replaces a running node.

**Rejected:** Refusing unknown `--peers` breaks `up`, which has new ports at each start. Never using recorded addresses loses
a node that was replaced at a new address.

**Failed attempt:** The first version also refused a node that had just been removed, since its recorded address had become
empty. 9 of 500 simulation seeds showed it (`TestScenarioRemovedNodeIsNoDuplicate`).

**Cost:** A directory that moves to a new address joins up to 1 s after its old process stopped. A moved node needs a running
member in `--peers`. A copy that is given the live `--peers` while its original is down cannot be told from a move, and
becomes the member.

**Tests:** `TestCopyWithItsOwnPeersDoesNotContactTheLiveCluster`, `TestCopyWithTheLivePeersDoesNotDisplaceARunningMember`.

**The takeover of a stopped member stays open.** The leader could refuse a directory at a new address whose commit index is below the one that the member last reported. That was not built:
a member whose disk was restored onto a new machine sends the same messages, and must be able to catch up, since its shards may be needed. The evidence would also end with the leader's term.
`TestCopyOfAStoppedMemberDoesNotTakeItsID` is expected to fail. It shows in the simulation that the copy acts as an old disk: nothing is lost, and the member returns once the copy has stopped.
