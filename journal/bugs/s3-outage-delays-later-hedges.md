# An S3 outage of all workers delays later hedges

**Found by** an independent tester (a model) of [the fix for one worker without S3](worker-without-s3-stalls-all-workers.md).

**Symptom.** S3 answered no worker for 8 s. 15 s after its recovery, one of eight workers lost S3. In two runs, 4 and 5 of 12 seeks took over 3 s,
and up to 12.6 s. Without the first outage, the longest took 1.6 s.

**Cause.** `recordLoadTime` lowers an owner's peak with each load, and not with time. After an outage of all owners, the median in
`computeHedgeDelay` stays near the outage's duration until most owners have served several loads.

**Fix.** A peak expires after 8 s. The owner then counts with the shorter of its last two loads that did not overlap, so an archive
that is always slow keeps its long delay.

**Cost.** None for a healthy archive. An archive that stalls less often than every 8 s gets hedges in each stall; not measured.

**Test.** `TestHedgeDelayRecoversAfterAnArchiveOutage`, `TestHedgeDelayStaysLongForRareLoadsFromASlowArchive`. In one run of the
tester's script, the longest of 12 seeks took 0.5 s, and 2.0 s without the first outage.
