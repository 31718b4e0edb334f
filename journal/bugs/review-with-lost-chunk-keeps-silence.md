# One lost chunk kept a wrong title in its version

Found by an independent tester (a model) of the media fixes. Silence that 97a6821 had stored for intact chunks stayed.

**Cause.** A review that could not probe ended before it looked at a stored segment. In Matroska with a still image, the search for the
audio also started at the only frame, near the end of the file.

**Fix.** Such a review checks the stored segments with the stored probe. It can supersede the version, but not pass. If the search for
Matroska audio meets an unreadable chunk, it bisects the track's own timestamps on both sides of it. On real clusters, with a title that 97a6821 had played:

| Missing chunk of 7 | Before | Now |
|---|---|---|
| First | Silence | The whole title answers 422 |
| Middle | A new version, with 422 from the chunk on | The same |
| Last | Silence | A new version with sound, and 422 in that chunk |

**Open.** A silent segment whose own audio is in the lost chunk cannot be told from a silent source. If no other stored segment shows the defect,
it stays until the chunk returns or the title is purged: see known-limits-of-media.md.

**Cost.** A version with one wrong segment ends even if its source cannot be probed again, so its right segments stop playing too.

**Tests.** `TestReviewThatLacksAChunkStillFindsAWrongSegment`, `TestReviewFindsSilenceOfAStillImageBesideAMissingChunk`.
`TestReviewFindsSilenceWhoseAudioIsInAMissingChunk` is expected to fail.

**Closed** by [deleting the reviews](../upgrades.md). The title now gets a new version, which refuses the segments of the lost chunk.
