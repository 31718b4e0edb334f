# `purge` succeeded while a node's shards directory was absent

**Found by** an independent tester (a model) of the store.

**Symptom.** The directory returned with 20 segments of the purged title.

**Cause.** A missing file counted as erased.

**Fix.** It does so only in the directory that the node opened. Otherwise `purge` waits, and it and the status name the cause. A single file
that returns is scanned by the next purge or scrub.

**Cost.** After the directory of a running node is replaced, purges wait until it restarts.

**Test.** TestFileThatWasAbsentKeepsItsLiveRecordsAndLosesTheOthers.
