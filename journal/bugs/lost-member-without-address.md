# A member without a known address stopped retention and purges

- **Found by** an independent tester (a model) of the operator's tools. 97a6821 passes its script.
- **Symptom:** a lost member was deleted from `--peers`, and the others restarted together. Each round of the retention policy then failed with
  `node address "" is not HOST:PORT`, and so did `purge --unwatched-for`, a repeated `purge` and `declare-lost`.
- **Cause:** a call to all members returned the error of dialling the empty address.
- **Fix:** such a member counts as unreachable.
- **Cost:** none.
- **Test:** `TestCommandsSkipALostMemberWhoseAddressNoNodeKnows`.
