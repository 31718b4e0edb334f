# Subtitles in Windows code pages were refused

**Found by** an independent tester (a model) of clients. 97a6821 has both bugs too.

| Symptom | Cause | Fix |
|---|---|---|
| A file tagged `es` that often names Ampère had no track | Over 5% of its accents were foreign to each alphabet | If no alphabet matches, that of the tag is tried without capitalized words |
| Segments of SubRip that `-c:s copy` had put into Matroska answered 422 | Packets had to be UTF-8, also after a NUL terminator | Such a packet ends at its terminator, and its encoding is detected from the packets within a minute |

**Cost.** A job that meets such a packet reads the subtitles of 120 s more. Other jobs read no more.

**Open.** The tester's stream has one accented cue and no language, and fits both Italian and Czech, so its segment still answers 422.
A guess would be stored for good. A warning instead of the track needs a probe that reads every subtitle packet of every title, which was not tried.
`TestEmbeddedSubtitlesInAnAmbiguousEncodingPlayOrHaveNoTrack` is expected to fail.

**Tests.** `TestFrequentForeignNameDoesNotHideTheTaggedLanguage`, `TestEmbeddedSubtitlesInALegacyEncodingAreDecoded`, `TestLegacyPacketEndsAtItsTerminator`.
