# A publish waited for a second commit after an election

- **Found by** a developer (a model), by tracing the slowest publishes of `TestReadsAndRepairsCauseNoLatePublish`. All figures are from virtual time.
- **Symptom:** with saturating reads, publishes took up to 0.95 s when the leader died.
- **Cause:** a commit waits out the election at a follower. As soon as any other node reported the new leader, the client dropped that call, which was about to succeed,
  and sent a new one to that node. This was often a follower too, whose path takes two more messages, and each message waits 55 ms behind the reads.
- **Fix:** the success of an earlier call counts, and a commit is also sent to the leader once that reports itself. No node gets a second call while its first is unanswered.
- **Result:** see [the table](bug-weakened-store-tests.md).
- **Cost:** during an election one commit can reach each node once, so the log gets more repeated commits, which have no effect.
- **Tests:** internal/store/transport/coordinator_test.go.
