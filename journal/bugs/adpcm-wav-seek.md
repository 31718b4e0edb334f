# ADPCM in WAV played the audio of other times

**Found by** an independent tester (a model) of media formats.

**Symptom.** Segment 15 played second 43.7 instead of 31, with status 200.

**Cause.** ffmpeg's demuxer seeks by the header's byte rate, and labels the position with the requested time. Its own muxer writes 16,000 there for ADPCM.

**Fix.** The probe sets `Stream.HasUnreliableSeeks`, and jobs decode such a stream from its start. That holds for all ADPCM in WAV and Wave64, because
even a correct byte rate is rounded, which adds up to tenths of a second over hours.

**Rejected.** Patching the byte rate in the proxied header, for the same rounding.

**Cost.** A job reads and decodes everything before its segments. A seek in a long title [is late](decode-from-start-is-late.md).

**Test.** TestSeekInADPCMPlaysItsOwnTime, which also shows that AIFF and CAF seek correctly.
