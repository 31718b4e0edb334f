# One lost chunk keeps a wrong title in its version (partly open)

Found by an independent tester (a model) of the media fixes. Silence that 97a6821 had stored for intact chunks stayed.

**Cause.** The rule that a review must read everything also ended it before it looked at a stored segment.

**Fix.** If its probe succeeds without the chunk, such a review still checks the stored segments, and a lost chunk does not end
that search. It can supersede the version, but not pass. The tester's case stays open: a still image in Matroska, whose probe or
audio search needs the lost chunk. Its silence stays until the chunk is back or the title is purged.

**Rejected.** Superseding although the probe fails: tried with another chunk of that file, and the whole title then answered 422.

**Cost.** None.

**Test.** `TestReviewThatLacksAChunkStillFindsAWrongSegment`.
