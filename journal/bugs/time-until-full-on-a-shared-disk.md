# The time until full was three times too long under `up`

- **Found by** an independent tester (a model) who followed the documents as a user.
- **Symptom:** without `--capacity`, each node counted the shared free space as its own. A node's restart changed the time from 25 to 8 hours.
- **Cause:** the forecast took a node's capacity for constant, and dropped the history of an unreachable node.
- **Fix:** it also extrapolates the fall of the capacity, up to what the other members publish, and keeps the history. With 257 MB left, which
  filled at 3.8 MB/s, it now gives 57 s instead of 168 s. The restart was tested only in the unit test.
- **Rejected:** dividing the capacity among the nodes. On an existing store, a retention policy would then purge more.
- **Cost:** none.
- **Test:** `TestForecastCountsMembersThatShareAFileSystem` in internal/gateway/health.
