# `up` refused the right `--stores` after a refusal or a restore

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** after a refused `--stores 15`, or a restore from before a node's replacement, `--stores 3` exited although the store had 3
  members. Without the flag, `up` grew the store.
- **Cause:** a larger count was recorded as a growth before it was checked, and the number of members was derived from the highest ID ever used.
- **Fix:** the count is pending until the running store accepts or refuses it. `up` asks the store for its members, and adds only as many as were requested.
  It runs no node beyond those, and waits for the repair if it adds nodes after a restore.
- **Cost:** a growth, or a store with fewer members than it once had IDs, starts the nodes twice.
- **Test:** `TestUpCountsMembersAndNotRemovedNodes` in e2e.
