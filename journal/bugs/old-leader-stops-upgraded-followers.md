# A rolling upgrade of four or more store nodes stopped all publishes

- **Found by** an independent tester (a model). It is a regression of [the stable commit index](newest-commits-after-quorum-loss.md).
- **Symptom:** the followers of five nodes were upgraded from 97a6821 before the leader. They stopped applying commands, and every cold segment answered 503.
- **Cause:** a leader of an earlier release announces no stable index, and followers do not hear each other's synced commit indexes.
- **Fix:** a follower of such a leader applies every committed entry, as its own release did.
- **Cost:** until the leader is upgraded, the store keeps the window of 97a6821 after a crash of all nodes.
- **Test:** `TestCommandsApplyWithAnyNumberOfNodesOfAnEarlierRelease`.
