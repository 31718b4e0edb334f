# A change of the audio stream within a GOP dropped the rest of that GOP

**Found by** an independent tester (a model) of clients and formats. It came with the passages of joined recordings, and was never released.

**Symptom.** A transport stream of 24 s whose program map replaces MP2 by AC-3 at 9 s played for 21 s. Everything after the change was 3 s early.

**Cause.** Each passage was decoded as a file, from its first keyframe, although the video had continued.

**Fix.** If a passage of MPEG-TS or FLV starts within a GOP of the same video stream, the passage before it extends to the next keyframe. The later one
starts with that keyframe, and its audio plays from the change on, beside the other's video.

**Cost.** One more ffprobe for each such boundary, and a second probe of the earlier passage. Not measured.

**Test.** TestVideoContinuesWhereTheAudioIsReplacedWithinAGOP (four inputs).

**A passage without a keyframe** still lost its video. With changes at frames 112 and 170 of a GOP that ends at 200, MPEG-TS held frame 112, and played later frames 1 s early.
FLV refused the segment. A change in the last GOP did the same. On a running cluster, 97a6821 had the right video for all six such files, so this was a regression.

The earlier passage now extends over each such passage whose timestamps continue, which then contributes only its audio. That costs one more probe of the earlier passage for each.
The audio of FLV is read without the extension: the next configuration restarted ffmpeg's filters, and the segment with the change was refused.
`TestVideoContinuesThroughPassagesWithoutAKeyframe` has four inputs.
