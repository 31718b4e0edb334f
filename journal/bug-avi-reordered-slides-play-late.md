# AVI with B-frames and dropped frames played one gap late

**Found by** an independent tester (a model) of clients. 97a6821 has it too.

**Symptom.** In MPEG-4 with a slide every 3.08 s, 19 of 20 segments showed the previous slide. The file has one keyframe, so this is not
[the shift after a seek](bug-avi-dropped-frames-shift.md).

**Cause.** AVI has no PTS, so ffmpeg gives a frame the DTS of the packet that flushes it from the reorder buffer. An encoder starts its DTS early by the
duration of its first `ReorderDepth` frames, and the muxer moves that start to 0. The probe subtracted nominal frame durations instead.

**Fix.** `adoptSlideDelay` takes the delay from the first packets, if the next ones repeat it. A single gap is a late start, and stays. The last frames have no
timestamp, and keep the distance of the first. The review compares the delay.

**Failed attempt.** Giving each frame the DTS of its own packet made slides from x264 play late.

**Cost.** One more run of ffprobe, only if the first packets hold at most twice `ReorderDepth` frames.

**Test.** `TestReorderedAVISlidesKeepTheirTimes`.

**Open.** A tester (a model) of this fix found that MPEG-4 slides in ASF still play one slide late, and that the last slides of H.264 in AVI can be 6 s early.
9e49452 has the same output. Probably `adoptSlideDelay` does not match these files. That was not traced, and no further fix was attempted.
`TestReorderedSlidesWithoutPresentationTimesKeepTheirTimes` is expected to fail.
