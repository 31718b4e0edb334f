# A publish waited for a second commit after an election

- **Found by** a developer (a model), by tracing the slowest publishes of `TestReadsAndRepairsCauseNoLatePublish`. All figures are from virtual time.
- **Symptom:** with saturating reads, publishes took up to 0.95 s when the leader died.
- **Cause:** a commit waits out the election at a follower. As soon as any other node reported the new leader, the client dropped that call, which was about to succeed,
  and sent a new one to that node. This was often a follower too, whose path takes two more messages, and each message waits 55 ms behind the reads.
- **Fix:** the success of an earlier call counts, and a commit is also sent to the leader once that reports itself. No node gets a second call while its first is unanswered.
  A node whose link has a queue also cuts its reads in transit to a third for 0.5 s when it loses the leader.
- **Failed attempt:** taking a client's shortest round trip from all its heartbeats changed nothing in 15 runs.
- **Cost:** during an election one commit can reach each node once, so the log gets more repeated commits, which have no effect. The test's reads average 217 MB/s instead of 221.
- **Tests:** internal/store/transport/coordinator_test.go, `TestDrainLowersTheLimitOfAQueueingLinkForItsDuration`, and the strict form of that test.

| Slowest publish of each run, with limited links | Runs | Range | 800 ms or more |
|---|---|---|---|
| Before | 10 | 635-950 ms | 3 |
| The earlier call counts | 10 | 585-825 ms | 1 |
| Also sent to the leader | 60 | 555-805 ms | 1 |
| Also fewer reads in transit | 40 | 425-640 ms | 0 |

With limited processors, 20 runs now give 365 to 525 ms, and 10 gave 540 to 885 ms before.

Later runs on four busy cores have less margin: 535 to 765 ms in 10 runs, and 575 to 805 ms in 10 before [leaders reported their overdue answers](leader-cannot-receive.md). The cause was not determined.
