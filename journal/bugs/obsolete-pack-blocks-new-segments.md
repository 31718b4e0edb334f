# An obsolete version's lost pack blocked the current version

Found by an independent tester (a model) of suspected bugs. After `chmod` on the file, each new segment answered 500.

**Cause.** `compareWithEntries` completed the entries of all versions of the title.

**Fix.** `ListCompleteEntries` selects one version. A pack of the current version must still be readable, because it holds the
digests that the comparison needs.

**Cost.** None.

**Test.** `ListCompleteEntries` of another version in internal/store/cold_test.go.
