# `playhead up .` wrote its store and segment key into the source

- **Found by** an independent tester (a model).
- **Symptoms:** a copy of the encrypted archive held the stored segments and their key, and `index .` failed on the store's empty directories.
- **Cause:** the default data directory is relative to the working directory, and nothing compared it with the source.
- **Fix:** `up` refuses a data directory, cold tier or access log inside the source, through links too, before it writes anything.
- **Limit:** a store that is already there starts with a warning, because a refusal would stop a running installation at its upgrade. Separate roles are not checked: a store node does not know the source.
- **Tests:** `TestUpWritesNothingIntoItsSource`.
