# Health was `failing` after a restore that undid a purge

**Found by** a model that tested restores.

**Symptom.** One session had stated demand for the version after the purge. After the restore, status said `encodes fail with busy` for all of the 22 s
observed, and counted three overdue must segments.

**Cause.** The demand stays until its next statement or its expiry. Its claims fail, because the restore has undone the version's manifest.

**Fix.** While a title lacks the manifest that it had before a restore, failures and waits of its segments are no fault. Those of its probe still are.
A new probe discards them, because a tester (a model) saw their retry delay refuse the segment for 4 s more.

**Cost.** None.

**Test.** `TestDemandForAProbeThatARestoreHasUndoneIsNoFault`.
