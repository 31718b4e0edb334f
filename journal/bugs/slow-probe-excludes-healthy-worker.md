# After one slow probe, a healthy worker got no hedge

- **Found by** an independent tester (a model) of the scheduler's fixes. 97a6821 waits as long.
- **Symptom:** S3 hung on two of three workers, and the third had finished one probe in 1.6 s. The next title opened after 17 s, or over 40 s for sealed MPEG-TS.
- **Cause:** an overdue encode marks its worker until it reports a finished one. That report was dropped if the store's ready event had already ended the lease,
  so the stalled hedge had no better worker to move to.
- **Fix:** every `Encoded` outcome clears the mark. The tester's script passed 3 of 3 runs on a loaded machine. Its longest waits were 1.6, 6.8 and 8.4 s,
  so [the first seconds of such a fault](two-workers-without-s3-stall-seeks.md) can still be late. An incomplete probe leaves the mark, since that worker lacks a chunk.
- **Cost:** none is known; not measured.
- **Test:** `TestAnEncodeThatIsReportedAfterItsReadyEventRestoresItsWorkerForHedges`.
