# Moves to the cold tier continued after `--min-free-percent` was undone

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** 4,158 of 5,000 titles moved after the change. Nothing moves back.
- **Cause:** a plan read the retention policy once.
- **Fix:** it ends once the policy changes. In the tester's run, 3 packs followed the change.
- **Cost:** one read of the index for each pack.
- **Test:** `TestChangeOfTheRetentionPolicyEndsARunningPlan`.
