# `purge --segment-key` succeeded without the titles that it could not read

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With the cold tier unmounted, it purged nothing and exited with 0.

**Cause.** Only readable segments have a known key, and the others were ignored.

**Fix.** A title that is not selected, and has an unread segment that may be sealed, is named, and the exit status is 1. The flag also no
longer accepts the loss of a majority of the disks.

**Cost.** None.

**Test.** TestPurgeAndVerifyActOnlyOnPositiveEvidence.
