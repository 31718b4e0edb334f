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

`TestPublishThatPausesWhileASecondCopyAppearsMixesNoContents` showed what remained.

**Rejected attempt.** Publishes from a single copy also announced their reads. That test then showed no mix, but `TestTrustedOlderCopyIsOnlySampled`
failed on the additional entries. Every plain file would pay up to one more commit and index entry for each publish. An announcement names no copy, so each
worker on a shared file system would also read all blocks that the others have encoded before it publishes, which delays seeks. That delay was not measured.

**Second fix.** A publish without an announcement commits only if the record of several copies is absent, which the index decides in the same command (store format 8).
A second copy stores that record before it lists the entries, so it either finds the entry or makes its commit fail. The publisher then announces and tries again.
The check after each publish lost its read of that record. Not tried: announcements that name their copy.
