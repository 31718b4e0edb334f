# Three stalled titles stopped every encode

Left open by [the fix for one stalled title](stalled-source-holds-all-slots.md), and shown by an independent tester (a model) of the core.
With the GETs of three titles stalled, 16 of 16 seeks in healthy titles got only `busy` from eight single-slot workers.

**Cause.** The same titles reached every worker. Two filled its list of stalled jobs, and the third kept the slot.

**Fix.** A further stalled job evicts one that has waited 3 s. Claims of the evicted title take no slot for 30 s, unless the list has capacity.
The oldest job for each slot is never evicted, so a source that is slow for all titles still completes jobs. Nor is a review or a full probe.
The 16 seeks then took 0.1 s each.

**Cost.** Each further stalled title takes 1 to 2 s of a slot in every 30 s. An evicted title that recovers can wait 30 s for that worker.

**Test.** `TestFurtherStalledTitlesEvictEachOtherButNotTheOldestJob`.
