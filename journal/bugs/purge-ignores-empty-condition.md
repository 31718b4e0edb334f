# `purge` ignored an empty condition

- **Found by** an independent tester (a model) of operations.
- **Symptom:** `purge NAME --segment-key ""`, as with an unset variable, and `--unwatched-for 0h` purged everything named, pinned titles too.
- **Cause:** a flag with its zero value counted as absent.
- **Fix:** each flag that is given is validated. A duration below 1 µs, the resolution of the request, is refused too.
- **Cost:** none.
- **Test:** `TestPurgeOfUnwatchedTitlesKeepsPinnedOnes` in e2e.
