# A shard file that returned after a node's start was ignored

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With the files back on two of three nodes, `purge --unreadable` deleted an intact title. A purge left 13 of 20 segments in such a file.

**Cause.** A node listed its directory only at its start, and called a shard of an unknown file missing without asking the disk.

**Fix.** A read always asks the disk. The periodic check and each purge list the directory, and register a file once it has been unchanged for 1 s,
so that a scan does not erase the end of a running copy. Its later growth is followed.

**Cost.** One listing for each check and purge round, and one `open` for each read of a missing shard. Not measured.

**Test.** TestFileThatReturnsAfterTheStartIsReadAndListed.
