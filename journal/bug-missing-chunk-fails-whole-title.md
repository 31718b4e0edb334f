# One missing chunk made a whole title unplayable

- **Found by** an independent tester (a model) of sources.
- **Symptom:** without chunk 2 of 5, MPEG-TS, FLV and fragmented MP4 answered 422, even for segment 0. So did Matroska without cues.
- **Cause:** their probes sample or walk the whole source, and failed at the first unreadable range.
- **Fix:** such a probe is repeated on the bytes before the chunk, as one passage. Segments play up to 5 s before the earliest end of a
  stream there, each measured alone. Later ones give `source_damaged` with the chunk's name, so none is filled with silence or a held frame. The
  unread range is in the manifest, and the title gets a new version when the chunk returns.
- **Cost:** the title has no original, and a warning says that its duration is the declared one or an estimate from the size.
- **Test:** `TestSegmentsBeforeAMissingChunkPlayWithoutAnIndex`, which compares with the intact source, and
  `TestAudioThatIsStoredAfterAMissingChunkIsNotPlayedAsSilence` in internal/encoder/ffmpeg.

**Open:** in those formats and AVI, the segments after the chunk do not play either. Skipping the unreadable samples was rejected after reading the
code, and not built. A jump of the timestamps, a parameter set or a joined recording inside the chunk would move or corrupt all later segments, and
a gap in the index of fragmented MP4 would play as a held frame.
