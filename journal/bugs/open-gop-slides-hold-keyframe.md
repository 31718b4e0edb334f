# Variable-rate H.264 with open GOPs held an earlier slide

**Found by** an independent tester (a model) of the clients, in MP4 and Matroska. The test of the fix showed it in the last GOP of MPEG-TS and FLV too.

**Symptom.** With one slide every 4 s, 8 of 22 segments showed the keyframe of their GOP instead of a later slide.

**Cause.** At the end of its input, ffmpeg drops the frames that it decoded before it output a keyframe that is no IDR picture. Both guards against
that measured 32 nominal frame durations, which at a variable rate can hold one packet.

**Fix.** An indexed excerpt grows until it has 32 packets, or starts with an IDR picture. Without an index, the probe notes that the video has few packets near its end,
and a seek then lets the decoder output those frames. The review compares the held frames of its sampled segments in MP4 with open GOPs too.

**Rejected.** Refusing every keyframe among the last 32 packets of unindexed video. A lecture of 30 slides with closed GOPs would be decoded from its start for each seek.

**Cost.** A job in such slides decodes about 32 of them, and in Matroska reads the clusters between them. Not measured.

**Tests.** `TestSeekInOpenGOPSlidesShowsTheCurrentOne`, `TestOrdinaryVideoHasNoSparseEnd`, `TestReviewFindsAHeldOpenGOPKeyframeInMP4`.
