# `up ../archive` in a linked working directory served another path

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom:** Titles answered 502, although `ls ../archive` showed them.

**Cause:** `filepath.Join` removed `..` from `$PWD` lexically.

**Fix:** `up` resolves links up to the last `..`. It refuses a `--data-dir` whose old meaning holds a store while the new one
does not, since it would otherwise create a second store.

**Cost:** None.

**Test:** `TestParentOfALinkedWorkingDirectoryIsThatOfItsTarget`.
