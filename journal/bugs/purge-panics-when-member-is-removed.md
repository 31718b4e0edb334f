# `purge` panicked if the node that it waited for was removed

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A nil dereference in `waitNodeReclaimed`.

**Cause.** The result of `FindMember` was not checked.

**Fix.** A former member is skipped.

**Cost.** None.

**Test.** TestPurgeStopsWaitingForARemovedNode.
