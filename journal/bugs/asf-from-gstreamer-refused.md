# ASF from GStreamer was refused

**Found by** a model, with `avenc_wmv2`, `avenc_wmav2` and `asfmux`. The title answered 422, with a duration of 1,000 h.

**Cause.** GStreamer's video encoders add 1,000 h to their timestamps, and `asfmux` keeps that. It therefore also stores all audio before the video.

**Fix.** The probe subtracts the offset from WMV that starts 1,000 h after its audio. The file's index has no offset, so video seeks use it.
Audio is decoded from the start, because ffmpeg seeks by the video.

**Failed attempt.** Adding the offset to the audio. Every video segment showed the last frame: a seek to 1,000 h lands at the end of the index, and
ffmpeg, unlike ffprobe, takes the offset for a wraparound of 32 bits. A filter now undoes the latter.

**Cost.** The probe reads such a file whole, as its audio and video end far apart. Other files read no more.

**Test.** `TestASFWhoseVideoStartsAt1000HoursPlays`. On a cluster with ffmpeg 5.1, three files of 80 s from GStreamer, one without an index, had the right
frames and sweep in five segments each.
