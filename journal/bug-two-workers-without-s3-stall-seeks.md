# Two workers without S3 stalled a seek (partly open)

- **Found by** an independent tester (a model) of the core.
- **Symptom:** with the packets of 2 of 4 workers to S3 dropped, one seek in each run got only `busy` for 25 to 42 s.
- **Cause:** its claim and its hedge went to those two. A hedge was never replaced for a stall.
- **Fix:** a hedge prefers a worker with neither a stalled read nor an overdue encode since its last finished one. It moves to such a worker once
  its holder reports a stalled read. The first claim continues, so a slow source still completes.
- **Failed attempt:** with only the reports of stalls, which come after 5 s, 7 of 10 runs had a late seek.
- **Open:** 3 of 10 runs of 60 seeks have one, of up to 5.4 s. In the four runs that recorded it, all waits over 2 s began within 1.5 s of the fault. Until a worker
  has been overdue, its stall looks like a costly title, for which a third encode would only add load. `TestAThirdWorkerIsInTimeWhenTwoHaveJustLostTheSource` is expected to fail.
- **Cost:** a title whose reads stall on all workers starts a hedge on another about every 5 s. Not measured.
- **Tests:** `TestAHedgeLeavesTheWorkersWhoseSourceStalls`, `TestAHedgeAvoidsAWorkerWhoseOwnEncodeIsOverdue`.
