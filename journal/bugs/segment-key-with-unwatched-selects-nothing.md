# `purge --segment-key --unwatched-for` selected nothing

**Found by** an independent tester (a model) of suspected bugs.

**Symptom.** It exited with 0 and purged no title.

**Cause.** The audit got a selector without the cutoff time.

**Fix.** The audit selects by ID only. A second listing then drops the titles that were watched meanwhile.

**Cost.** The audit reads watched titles too.

**Test.** TestPurgeCombinesASegmentKeyWithUnwatchedFor.
