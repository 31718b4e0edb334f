# One worker without S3 stalled the cold seeks of all workers

Found by an independent tester (a model) of the core. With the packets from one of eight workers to S3 dropped, 18 of 20 cold seeks in GCM chunks took
over 3 s, and up to 34 s.

**Cause.** The worker still owned an eighth of all slices and manifests, and sent heartbeats while its reads hung.

**Fix.** A reader also asks the next owner after twice the median of the owners' recent peak times, and at least 0.4 s. After that one it reads
the slice itself. If the next owner answers first, the reader excludes the first for 30 s, or until that answers. The longest wait was then 1.6 s
for a seek, 2.3 s for an original and 2.1 s for a new title.

**Failed attempt.** The first delay followed the mean of all requests. A tester (a model) showed that late answers after one outage
raised it, so that seeks took up to 17 s in the next.

**Cost.** While the archive becomes slower, and for a title whose reads stall, a slice can be read by two owners and by each reader.
The status did not name the worker in the 20 s of the trial.

**Tests.** `TestStalledOwnerIsHedgedAndExcludedUntilItAnswers`, `TestHedgeDelayFollowsTheSpeedOfTheArchive`.
