# Retention could purge one title too many

**Found by** one failure of the retention test under disk load.

**Symptom.** Two titles were purged where one sufficed.

**Cause.** A round measured the disks and then listed the titles. If another round or an operator purged in between, the same excess
selected the next title. The test runs such a round beside the leader's. The measurement also came from a heartbeat that could predate the
reclamation, and counted segments that await a recode at their larger size. Which of these caused the one failure is unknown.

**Fix.** A round lists first, and takes the usage from each node's answer to `WaitReclaimed`, limited to what the listed titles need after
recodes.

**Cost.** A round lists the titles even if the measurement then shows no excess. Not measured.

**Test.** TestConcurrentRetentionRoundsPurgeNoTitleTooMany. It and the test that had failed each passed 40 of 40 runs on four saturated cores, beside
synced writes of 300 MB.
