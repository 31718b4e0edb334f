# With ffmpeg 7, seeks in MPEG-4 Part 2 gave grey frames

**Found by** an independent tester (a model) of clients and connectors.

**Symptom.** Xvid with packed B-frames in Matroska or MP4, and any MPEG-4 Part 2 in MPEG-TS, had garbage up to the next real keyframe.

**Cause.** The start filter accepts a frame without a picture type, for decoders that report none. ffmpeg 7 outputs such a frame in place of a missing
reference.

**Fix.** For the MPEG and H.263 families of codecs, only a keyframe starts the output. The review cannot know which ffmpeg encoded a title, so it goes
by its own: under ffmpeg 7 or later it supersedes MPEG-4 in MPEG streams, and other MPEG-4 with a flagged keyframe that does not decode as one.

**Cost.** Such a seek is repeated further back, as under ffmpeg 5.1. Not measured.

**Tests.** TestSeekInMPEG4StartsAtAKeyframe, which fails without the fix only with ffmpeg 7 on PATH.
