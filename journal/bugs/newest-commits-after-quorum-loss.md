# The newest commits were unreadable after a quorum loss

**Found by** a review (by a model) of the journal and the documents.

**Symptom.** If most nodes crashed within 10 ms of a commit, and one stayed down, that segment answered 503 until `declare-lost`. The simulation shows it,
and so did real nodes with a rewound commit index. Twelve kills of all three real nodes, with 3,016 ready segments, had not hit that window.

**Cause.** Nodes applied an entry before they had synced its commit index. No rule for reads can make up for that. Let node 1 hold an entry that node 2 lacks,
while node 3 is down. Either 1 and 3 committed it, or 2 and 3 replaced it and 2 has an old disk. The running nodes have the same inputs in both cases.

**Fix.** Followers sync a new commit index at once, and report it. The leader announces the highest that a majority has, and nodes apply commands only up to it.
A read barrier waits only behind a command. A node of an earlier release counts as synced, so a rolling upgrade keeps the old window.

**A leader that outlives its followers.** At first a node without a leader applied all committed entries. A tester (a model) killed both followers of three, and the leader 3 s later.
It had stepped down and answered the waiting publishes, so 1 to 3 served segments answered 503 once the followers had restarted. Such a node now applies unstable entries only if a change of
the members may be among them, because Raft starts no election before that is applied. It learns the synced commit indexes from polls and pre-votes.
One of 1,400 random schedules then made Raft panic: with checkpoints of a few KiB, the log was compacted into a batch that Raft still counted as unapplied.
Compaction now waits for Raft's applied index: `TestCompactionKeepsAPartlyAppliedBatch`.

**A pending change of the members** kept that window open for as long as the leader outlived its followers. Applying helps only if an election can then succeed, so the node now waits until half of the
members are voters in contact. A node that cannot campaign sends no pre-votes, so it announces itself and its synced commit index every 50 ms. Seeds 1 to 630 pass.

**A recovering node** applied what one peer knew to be committed. It now serves an entry only once a majority has synced that commit index, which recovering peers copy within a poll.

**Open.** A voter without a leader copies nothing, and the recovering node may be the only one with an acknowledged entry, so it serves after 0.5 s anyway. The window also remains during the election
after a pending change of the members. Closing both needs voters that copy a commit index without a leader. Applying only through the change would leave the commands before it.

**Cost.** One more round trip and sync for each commit. On three shared cores, one run of `BenchmarkCommit` fell from 39,700 to 36,800 commits/s,
and at 200 commits/s with round trips and syncs of 3 ms, the median rose from 13 to 23 ms. The saturation tests pass unchanged.

**Tests.** `TestAnyMajorityServesAnEntryThatWasAppliedJustBeforeAllNodesCrash` and `TestMajorityServesTheEntriesOfALeaderThatOutlivedIt` in the simulation,
which fail without their fixes. So does `TestMajorityServesAnEntryThatARecoveringNodeHasServed`.
So does `TestMajorityServesAnEntryThatWasAppliedWithAChangeOfTheMembers`. `TestMajorityServesAnEntryThatWasAppliedToUnblockAnElection` is an expected failure there. A third case [ended with mixed clusters](../structure-first-step.md).
`TestFollowersServeTheNewestCommitsOfALeaderThatOutlivedThem` in e2e kills real nodes under load, and failed in 4 of 6 runs on 938a512.
`TestMajorityServesItsNewestCommitsAfterAQuorumLoss` kills idle nodes, and passes without the fix too.
