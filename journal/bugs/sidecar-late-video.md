# A subtitle file was up to 5 s late if the video started after the audio

**Found by** an independent tester (a model) of media formats.

**Symptom.** With video from 3 s on, each cue of a subtitle file was 3 s late, while the same cues embedded were right.

**Cause.** Media time 0 is the first video frame, but a subtitle file counts from the start of the source.

**Fix.** `addSidecar` subtracts `Description.MeasureSkippedTime`. The shift is in the stored page, so an affected title gets new subtitle URLs, and
no track mixes both timings. Codec priming (negative timestamps, or up to 50 ms) causes no shift, or nearly every title would get new URLs.

**Cost.** None.

**Test.** TestSubtitleFileFollowsTheClockOfItsSource (Matroska, MP4, MPEG-TS).
