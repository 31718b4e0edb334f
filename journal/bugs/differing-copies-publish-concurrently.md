# Two workers with differing copies could both publish into one version

Known from [source-changes.md](../source-changes.md). Both segments were visible until the check after them superseded the version. A
test shows it; the window of one commit was not hit on the real programs, nor tried there.

**Cause.** Each publisher compared its copy with the committed entries, which lack a concurrent publish.

**Fix.** Once a version has several copies, a publisher first commits an entry with only its provenance, and then compares. Of two
concurrent ones, at least one sees the other before it publishes. What remains is a publish that passed its check before the
second copy was first recorded, and commits after that copy's first encode. Only a worker that pauses there can do so, and the
later check still supersedes the version.

The entries later became a log: see [publishes-from-copies-list-the-title.md](publishes-from-copies-list-the-title.md).

**Cost.** For plain files on several machines: one more commit and index entry for each publish. Not measured. One machine, S3,
age files and chunks pay nothing.

**Test.** `TestConcurrentPublishesOfKnownCopiesNeverBothBecomeVisible`.

**Open.** `TestPublishThatPausesWhileASecondCopyAppearsMixesNoContents` shows what remains, and is an expected failure.

**Rejected attempt.** Publishes from a single copy also announced their reads. That test then showed no mix, but `TestTrustedOlderCopyIsOnlySampled`
failed on the additional entries. Every plain file would pay up to one more commit and index entry for each publish. An announcement names no copy, so each
worker on a shared file system would also read all blocks that the others have encoded before it publishes, which delays seeks. That delay was not measured.

**Not tried.** Announcements that name their copy, or a commit that is conditional on the absence of the record of several copies. They change a stored
format or a command of the replicated index.
