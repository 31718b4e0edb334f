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

## The segments after the chunk

- **Fix:** each readable range after a gap is probed as a further passage, which its own timestamps position (probe_resume.go).
  FLV gets the prefix's configuration tags. In fragmented MP4 and Matroska, a `free` box or Void element replaces the bytes
  between the header and the range, because offsets there are absolute. Segments play from the second keyframe and the latest start of a stream on.
- **Refused:** a range with other streams, with timestamps that fall, or after video that inherits decoder state.
- **Cost:** up to 16 more probes for such a title. Not measured.
- **Test:** `TestSegmentsAfterMissingChunksMatchTheIntactSource`. With two gaps, the video has the bytes of the intact source's segments.

**Open:** MPEG streams do not resume (`missing_chunk_stops_later_segments`). ecc8c69 resumed them, and a tester (a model) got segments that were 15 s late or 1.7 s early
after a timestamp jump in the chunk. A limit of 5 s around the mean duration of the missing bytes refused only the first, because a small jump looks like
a change of the bit rate. So that part was removed.

Joined recordings, Ogg, MXF that lacks a partition, and embedded subtitles do not resume either, which was not attempted. MP3 and ADTS have no timestamps, so the
time of a later frame does depend on the chunk.
