# An MP4 edit played at rate 1, whatever it stated

**Found by** an independent tester (a model) of the clients.

**Symptom.** Video with an edit at rate 2 played its first half at normal speed. A dwell edit played on instead of holding its frame.

**Cause.** ffmpeg ignores the rate field, and so did the index.

**Fix.**
- If all edits of a video or subtitle track share a rate, the probe multiplies the track's timescale by it, and ffmpeg reads the file with those four bytes replaced.
- A dwell edit of indexed video ends after its first frame, which the job repeats. A list whose rates are all 0 has no dwell edit.
- Several rates in one track, and a rate in audio or in a fragmented file, are refused as `unsupported_media` with the rate in the message. Audio
  would need a change of tempo that is exact across separately encoded segments, which was not built.
- Invalid and contradicted rates are still ignored, and so is a pull-down that all tracks share: docs/media.md has the rules.

The review supersedes the stored titles that change.

**Cost.** A slow-motion export that keeps its ramps as edits is now refused. It played the wrong passages before. All test files are
rewritten output of ffmpeg: no file of a camera or an editor was at hand.

**Tests.** `TestEditPlaysAtItsRate`, `TestSeveralEditsPlayAtTheirCommonRate`, `TestDwellEditHoldsItsFrame`, `TestUnsupportedEditRateIsRefused`,
`TestInvalidEditRateIsIgnored`, `TestPulldownOfAllTracksIsIgnored`.
