# Raw H.264 with B-frames lost a frame in Matroska

**Found by** a tester (a model), among about 120 files.

**Symptom.** After a seek, frames were one early. ffmpeg gives the packets of a raw stream their decoding times as presentation times.

**Cause.** The probe had detected that, and a seek took its time from the highest timestamp up to the end of a run of B-frames. Matroska stores no DTS,
and jobs forbade ffmpeg to infer one. It then counts from 0, and prefers that count once a PTS has fallen. In a pyramid of B-frames, that hides the highest timestamp.

**Fix.** Such video gets the inferred DTS, which is exact for it. Ordering by picture order count was not needed. If H.264 declares reordering
but starts without B-frames, the probe also decodes 50 packets at three later positions. Before, that video was not detected, and had an original.

**Limit.** In MP4, ffmpeg's edit list hides the first two packets, one of which is a later frame. The title lacks it, as a sequential decode does.

**Test.** `TestRemuxedRawStreamKeepsItsFrames`.
