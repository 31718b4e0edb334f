# Each title in play cost the store a read barrier every 5 s

Found by a model while profiling long titles.

**Cause.** A worker looked for a later manifest at each open, and again every 5 s. That key is nearly always missing, and a miss waits for a barrier of the log.
By calculation, 50,000 titles in play make 10,000 of those a second.

**Fix.** The search stops at the manifest of an index pass without a gap, because a later one can only add copied tracks. A request for a track that the manifest lacks still searches.

**Cost.** None. Titles without an index are polled as before.

**Test.** `TestIndexedTitleInPlayTakesOneReadUntilATrackIsMissing`.
