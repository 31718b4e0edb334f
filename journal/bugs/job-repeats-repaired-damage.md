# After a repair, `index` repeated the old damage and `warm` hung

- **Found by** a tester (a model) of the operator's tools, on real processes.
- **Symptom:** once a chunk was restored, `index` still printed it as missing after 73 s of attempts, and `warm` got no result in 40 s.
- **Cause:** the scheduler keeps a final failure for 5 minutes while its title has any demand. It replayed that to a new job, or left the segment unclaimable.
- **Fix:** a job's new demand resets the final failures in its window (`repeatForJob`), so its verdict comes from a new read.
  A temporary failure of a job keeps its retry time of 5 s, because the job states its demand again every second.
- **Cost:** each job reads each damaged segment again, on two workers.
- **Test:** `TestANewJobReadsATitleThatHasFailedBefore` in internal/scheduler/dispatch.
