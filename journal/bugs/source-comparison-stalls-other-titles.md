# One title's source comparison stopped the encodes of all titles

Found by an independent tester (a model) of the core. After a `chmod` of a warm title, or with several copies during a cold-tier
outage, cold segments of other titles answered 503 after 8 s, and status said that the workers "cannot publish". The second case was a
regression since 97a6821.

**Cause.** The comparison ran inside the publish. A publish that is 2.5 s late counts as a lost store, so the worker took no claims, and the
segment then stopped the next worker. A join counted as a publish from its assignment on. Four waiting publishes also held all permits
for comparisons.

**Fix.** The comparison starts with the task, and the task waits for it as for a read, before it reports its segment as encoded. It so
[frees its slot](stalled-source-holds-all-slots.md) and fills no publish queue. A join counts as a publish only once its segment is
complete, and ends after a minute. Accepted files need no permit. A failed listing is `busy` instead of `internal`.

**Cost.** One more look-up for each claim of a plain file, beside the encode. The title's own missing segments still fail only after the listing's
10 s of failover, because one node alone can lack the tier.

**Tests.** `TestComparisonOfAChangedFilePrecedesThePublish`, `TestAJoinCountsAsAPublishOnlyOnceItsSegmentIsComplete`,
`TestStalledListingDelaysNoPublishOfATaskThatHasCompared`.
