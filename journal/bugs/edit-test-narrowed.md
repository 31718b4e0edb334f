# The differential test of edit lists had been narrowed

**Found by** a review of changed tests (a model).

**Symptom.** Commit 13536b8 reduced the hidden start in TestRandomAccessToEditedVideoMatchesSequentialDecode from 5.2 to 6 s to only 5.2 s.

**Cause.** With the range restored, 2 of 30 seeds failed, both MPEG-4 video that starts at 5.8 s. The failing step was the reference decode:
ffmpeg analyses 5 s by default, and found no video stream.

**Fix.** The test has its earlier range, and the reference decode analyses 10 s. The product is unchanged.
