# `verify` called intact segments unreadable on a busy store

**Found by** an independent tester (a model) of heavy load.

**Symptom.** While viewers saturated the nodes' links, 5 to 7 of 10 intact segments were reported as unreadable or at risk.

**Cause.** A shard that had not arrived after 8 s counted as missing.

**Fix.** A segment is unreadable only if its holders report too many shards missing or corrupt. After a timeout of a reachable node it is
read up to three times, and then counts as unchecked. `verify` names those titles and exits with 1. Two tests expected `UnreadableCount` for
an unmounted tier and for a stopped holder. They now expect the same number in `UncheckedCount`, and 0 unreadable.

**Cost.** Up to 24 s instead of 8 s for a segment whose reachable holder never answers. `unreadable_count` no longer includes what could not
be read.

**Test.** TestBusyHoldersLeaveAnObjectUnchecked, TestUnreachableHolderDoesNotMakeATitleDestroyed,
TestPurgeAndVerifyActOnlyOnPositiveEvidence.
