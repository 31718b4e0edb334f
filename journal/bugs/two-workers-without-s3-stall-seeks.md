# Two workers without S3 stalled a seek (partly open)

- **Found by** an independent tester (a model) of the core.
- **Symptom:** with the packets of 2 of 4 workers to S3 dropped, one seek in each run got only `busy` for 25 to 42 s.
- **Cause:** its claim and its hedge went to those two. A hedge was never replaced for a stall.
- **Fix:** a hedge prefers a worker with neither a stalled read nor an overdue encode since its last finished one. It moves to such a worker once
  its holder reports a stalled read. The first claim continues, so a slow source still completes.
- **Failed attempts:** with only the workers' reports of a stalled source, which come after 5 s, 7 of 10 runs of 60 seeks had a late one. With the preference too,
  3 of 10 had, of up to 5.4 s. Since workers report each stalled claim after 1 s, none of 10 has, and the longest seek took 2.2 s.
- **Open,** as a tester (a model) pointed out: the third claim starts up to 2.6 s after the first, so an encode and publish of over 0.4 s can still be late in the first second of the fault.
  `TestAThirdWorkerFinishesALongEncodeInTimeWhenTwoHaveJustLostTheSource` is expected to fail. No further fix was tried: a shorter delay, or two hedges at once,
  would multiply the reads of every title whose source is merely slow.
- **Cost:** a title whose reads stall on all workers moves its hedge about once a second, until it has been on each. Not measured.
- **Tests:** `TestAHedgeLeavesTheWorkersWhoseSourceStalls`, `TestAHedgeAvoidsAWorkerWhoseOwnEncodeIsOverdue`, `TestAThirdWorkerIsInTimeWhenTwoHaveJustLostTheSource`.
  The last was an expected failure, whose workers now send those reports. It requires that an encode of 0.2 s is published within 3 s.
