# `warm` exited with 0 while a restored store waited for a node

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** the store then had 0 of 50 segments.
- **Cause:** the gateway answered from its ready sets of before the restore, which only a store that can commit resets.
- **Fix:** for a demand of one background window, `ready_until_s` reports nothing until the watched node has confirmed the gateway's position.
- **Cost:** `warm` of finished titles waits while the gateway has no store node.
- **Test:** `TestWarmWaitsForARestoredStoreThatCannotCommit` in e2e.
