# A truncated Matroska recording hid the one that was appended to it

- **Found by** a developer (a model), who ran the tests with sources that ffmpeg 6 wrote.
- **Symptom:** `cat` of a truncated recording of 5 s and a whole one of 12 s gave a title of 12 s, without the first 5 s of the second.
- **Cause:** the first seek head pointed into the second recording. If those bytes were no element header, the metadata counted as unsupported,
  and nothing searched for a join. The bytes of the existing test happened to be one.
- **Fix:** such a position is ignored if the source has several recordings, each of which is then probed as a file.
- **Cost:** a Matroska file with a damaged cue header gets the search for joins, as an intact one does. Not measured.
- **Test:** `TestTruncatedMatroskaWhoseCuePositionHoldsNoElementIsJoined`.
