# `purge --data-dir` purged the cluster of the config file

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With `PLAYHEAD_CONFIG` set, `purge --data-dir trial` purged the production store, and exited with 0.

**Cause.** `--data-dir` was read only if `stores` was empty, and the file had filled that in.

**Fix.** `cli.MarkAlternative` keeps a source of lower precedence from setting `stores` or `gateway` once `--data-dir` is set. The command
line cannot have both. At one level of the environment or the file, `stores` still wins, and so it does over the `store` section's
`data-dir`, which is a node's.

**Cost.** `PLAYHEAD_DATA_DIR` now overrides a file's `stores`.

**Test.** TestAlternativeOfHigherPrecedenceWins.
