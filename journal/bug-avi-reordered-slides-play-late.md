# AVI with B-frames and dropped frames plays one gap late

**Open.** Found by an independent tester (a model) of clients. 97a6821 has it too.

**Symptom.** In MPEG-4 with a slide every 3.08 s, 19 of 20 segments show the previous slide. The file has one keyframe, so this is not
[the shift after a seek](bug-avi-dropped-frames-shift.md).

**Cause,** from reading the code. AVI has no PTS, so ffmpeg gives a frame the DTS of the packet that flushes it from the reorder buffer.
`Video.UseDecodeTimes` corrects that by `ReorderDepth` nominal frame durations, but the delay is `ReorderDepth` packets.

**No fix was attempted.** It would give each frame the DTS of an earlier packet instead of subtracting a constant.

**Test.** `avi_reordered_slides_play_late` is expected to fail.
