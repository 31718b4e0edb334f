# `purge --unreadable` deleted intact titles on one node's word

**Found by** an independent tester (a model) of suspected bugs.

**Symptom.** With one node on an old copy of the cold tier and the real one unreachable, 14 to 18 of 35 intact titles were purged.

**Cause.** One NOT_FOUND made a pack count as destroyed, although the other nodes had only failed.

**Fix.** A majority must report the damage. Otherwise the segment is unchecked, and the command names its title and exits with 1.

**Cost.** None while a majority reaches the tier.

**Test.** TestNodeWithACopyOfTheColdTierIsNamedAndChangesNothing, TestPurgeAndVerifyActOnlyOnPositiveEvidence.
