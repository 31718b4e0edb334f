# `up` refused the right `--stores` after a refusal or a restore

- **Found by** an independent tester (a model) of operator.
- **Symptom:** after a refused `--stores 15`, or a restore from before a node's replacement, `--stores 3` exited although the store had 3
  members. Without the flag, `up` grew the store.
- **Cause:** a larger count was recorded as a growth before it was checked, and the number of members was derived from the highest ID ever used.
- **Fix:** the count is pending until the running store accepts or refuses it. `up` asks the store for its members, and adds only as many as were requested.
- **Cost:** a growth starts the nodes twice.
- **Test:** `TestUpCountsMembersAndNotRemovedNodes` in e2e.
