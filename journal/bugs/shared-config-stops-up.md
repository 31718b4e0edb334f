# The documented config files made `playhead up` exit

- **Found by** an independent tester (a model) who followed the documents as a user.
- **Symptom:** `key "stores": expected one int value`.
- **Cause:** `stores` and `schedulers` are addresses for other commands and numbers for `up`, and a top-level key applies to all.
- **Fix:** `up` ignores addresses in those keys at the top level and in the environment. In its own section they remain an error.
- **Cost:** none.
- **Test:** `TestUpIgnoresTheAddressesInASharedConfigFile` in e2e.
