# The review accepted wrong originals in the cold tier

Found by an independent tester (a model) of the operator's tools. A wrong original of a source over 256 MiB moved to the cold tier before its
first play after the upgrade, and its review passed without reading a segment.

**Cause.** `ListEntries` gives packed entries the size 0, so the review took each for a digest record. It also chose audio
segments by that size.

**Fix.** The review lists complete entries of its version, and fails while the tier is unreachable. Probe revision 3 repeats the
reviews that passed in this way: see [title-reviews.md](../title-reviews.md).

**Cost.** A review reads the tables of the title's packs. Not measured.

**Test.** `TestUpgradeFromProbeRevision2ReplacesOnlyWrongOutput` reviews titles in the cold tier, and
`TestReviewReadsTheSizesOfPackedEntries` fails without the fix.
