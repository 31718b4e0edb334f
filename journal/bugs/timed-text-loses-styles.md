# MP4 timed text lost bold, italic and underline

**Found by** an independent tester (a model) of media, with `ffmpeg -c:s mov_text`.

**Cause.** `DecodePacket` cut each sample after its text, and ignored the `styl` box.

**Fix.** Its records become tags. Text in UTF-16, and the track's default style, stay plain.

**Cost.** None. Stored segments of earlier releases have the right text and times, so the review keeps them.

**Test.** `TestTimedTextKeepsItsStyles`.
