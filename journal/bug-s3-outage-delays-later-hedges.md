# An S3 outage of all workers delays later hedges

**Open.** Found by an independent tester (a model) of [the fix for one worker without S3](bug-worker-without-s3-stalls-all-workers.md).

**Symptom.** S3 answered no worker for 8 s. 15 s after its recovery, one of eight workers lost S3. In two runs, 4 and 5 of 12 seeks took over 3 s,
and up to 12.6 s. Without the first outage, the longest took 1.6 s.

**Cause.** `recordLoadTime` lowers an owner's peak with each load, and not with time. After an outage of all owners, the median in
`computeHedgeDelay` stays near the outage's duration until most owners have served several loads.

**No fix was attempted** for this case. The median had replaced a mean with a similar fault, but resists only a minority of slow owners.
Peaks would also have to decay with time.

**Test.** `TestHedgeDelayRecoversAfterAnArchiveOutage` is expected to fail. It checks the hedge delay on a fake clock, not the seeks.
