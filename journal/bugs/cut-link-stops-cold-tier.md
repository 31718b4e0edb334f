# One cut link between two store followers stopped moves and deletions in the cold tier

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** the disks of three nodes filled to 97%, and all new titles answered 503. `purge` never returned, while the status was `healthy`.
- **Cause:** each node took a title's hash modulo the nodes that it reached. With different views, a third of the titles had no owner.
- **Fix:** the hash orders all members, and the first that a node reaches is the owner. A node that reaches no majority reports
  that it cannot write to the tier, so the others skip it.
- **Cost:** the next member takes the whole share of one that is down. During a cut, two nodes can upload one title.
- **Test:** `TestCutLinkBetweenFollowersStopsNoColdMoveOrDeletion`.
