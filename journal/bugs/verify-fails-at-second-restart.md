# A long `verify` failed at the second restart of a store node

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** exit 1 without a result, during a rolling restart.
- **Cause:** the 10 s for a failover began at the first failure, and never again.
- **Fix:** they begin again at the first failure of each node.
- **Cost:** a command that every node fails slowly tries each once before it gives up.
- **Test:** `TestLongAdminCallSurvivesASecondFailover`.
