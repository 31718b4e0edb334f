# One lost chunk keeps a wrong title in its version (partly open)

Found by an independent tester (a model) of the media fixes. Silence that 97a6821 had stored for intact chunks stayed.

**Cause.** The rule that a review must read everything also ended it before it looked at a stored segment.

**Fix.** If its probe succeeds without the chunk, such a review still checks the stored segments, and a lost chunk does not end
that search. It can supersede the version, but not pass. The tester's case stays open: a still image in Matroska, whose probe or
audio search needs the lost chunk. Its silence stays until the chunk is back or the title is purged.

**Rejected.** Superseding although the probe fails. It was tried twice, the second time with each of three chunks of such a title missing in turn:

| Missing chunk | As committed | With the attempt |
|---|---|---|
| First | The stored segments play, with their silence | The whole title answers 422 |
| Middle | A new version, with 422 where the chunk is needed | The same |
| Last | The stored segments play, with their silence | The same: the search for the audio needs that chunk |

The attempt does not always find the silence, and where it does, it discards the only playable copy of a title whose source cannot be probed.
A fix needs a way to withdraw single segments of a version, which the store and the gateways lack.

**Cost.** None.

**Test.** `TestReviewThatLacksAChunkStillFindsAWrongSegment`.
