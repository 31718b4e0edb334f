# The loss of most disks gave a URL a second version

**Found by** a review (by a model) of the journal and the documents.

**Symptom.** Node 3 of 3 was down for 8 of 16 publishes, and then the disks of nodes 1 and 2 were deleted. After `purge --unreadable`,
the 8 segments that node 3 never knew were encoded again, and their URLs had other bytes.

**Cause.** Nothing that remains tells a lost commit from a segment that was never encoded, in any title.

**Fix.** A version includes the store's series, a random number. Accepting the loss ends the series, and the store draws another.

- The node that accepts the loss appends `EndSeries` in the same write that makes its log count, so no crash lets the store continue without it.
- Nodes refuse shards of an ended series, and the entry aborts earlier receipts. So running or paused workers add nothing to an old version.
- Gateways get the series on their watch stream. Old URLs serve what survived, and otherwise answer 410.
- In a source outage, a title that has no new version yet plays in its surviving one. A tester (a model) found that missing. An archived
  source is no outage, so its title needs a restore from the archive.

**A failed attempt.** At first only the next start of a node drew a series. A tester (a model) showed that a leader which keeps running logs those starts
before `EndSeries`, after which every encode failed. The leader now proposes `StartSeries`: `TestLossBesideARunningLeaderStartsASeries`.

**Not chosen.** Keeping a title's old version until a segment is missing would keep more of the cold tier in use. But look-ahead ends nearly
every such version within seconds of its first play, which stops a stock player.

**Cost.** After such a loss every title is encoded again on demand, also if the survivor was current or the title is in the cold tier. The store's
format is 7. The chaos checker no longer excuses a second version after this fault, and accepts 410 for missing segments of earlier versions.
A tester (a model) found that versions issued during the repair were exempt from P4 and the check of 410 too. Only those issued before
the operator accepts the loss now are: `TestLossOfMostDisksEndsVersionsAndExcusesNoSecondOne`. Six chaos runs with seven such losses passed that check.

**Tests.** `TestLossOfMostDisksGivesNoURLASecondVersion` in e2e, `TestAcceptedLossEndsTheSeries`,
`TestSourceOutageServesTheVersionThatSurvivedTheEndOfItsSeries`.
