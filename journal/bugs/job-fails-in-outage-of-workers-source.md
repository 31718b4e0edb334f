# A job failed intact titles while no worker could read the source, and status was `healthy`

- **Found by** a tester (a model) who followed the documents as a new operator, on real processes.
- **Symptom:** with an empty mount on all workers, a job reported its titles as `failed` after a minute or so. Meanwhile `status --check` exited with 0 for 22 s.
- **Cause:** a job recognized an outage only by its own gateway's source. The scheduler forgot a failure after 30 s, while a job's backoff grew to 51 s.
- **Fix:** a worker that cannot read a title tests its whole source, as gateways do, and marks the error if that fails too (`OutageMonitor`).
  The scheduler passes the mark on only if every attempt had it. The job then waits without a limit, and names the cause.
  A job's backoff for an unreadable source is at most 5 s, and any failure of a job stays in the status until its retry is over.
- **Not chosen:** one state in the scheduler from a failure until any read succeeds. A job whose last title is unreadable would wait for ever on an idle cluster.
  A periodic test on every worker costs requests while nothing is wrong.
- **Cost:** one look-up every 2 s on a worker whose reads fail. It delays the retry of a viewer's claim by up to 0.1 s.
- **Same mistake:** a lost manifest answers `busy`, which a job awaited without a limit. It now fails that title after a minute.
- **Tests:** `TestOnlyAFailureOfTheWholeSourceIsMarkedAsAnOutage`, `TestAJobLearnsOfAnOutageOnlyIfEveryAttemptHasMetOne`, `TestStatusFailsForAsLongAsEveryClaimOfAJobDoes`,
  `TestJobOutlastsAnOutageOfTheWorkersSourceButNotAnUnreadableTitle` and `TestJobFailsATitleWhoseManifestIsLost`.
