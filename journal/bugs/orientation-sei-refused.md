# Display orientation SEI was refused in MPEG-TS, and ignored elsewhere

**Found by** an independent tester (a model) of media formats.

**Symptom.** Every segment of such an MPEG-TS answered 422. MP4 and FLV played unrotated.

**Cause.** ffmpeg 5.1 and 7.1 rebuild the filter graph, which counts frames, whenever a frame's display matrix appears or disappears. The probe read
only the container's matrix.

**Fix.** The probe applies the orientation of the first H.264 or HEVC frame, unless the container has a matrix. If the log shows a second filter
graph, the job repeats its input through a process that removes the messages. playhead-encoder never rebuilds its graph. The review compares the
orientation.

NUT alone failed as the format of the pipe: MPEG-TS packets can lack a PTS, and ffmpeg alters timestamps by the DTS that it guesses for Matroska.

**Cost.** Without playhead-encoder, such a job starts three processes. Not measured.

**Tests.** TestOrientationMessageIsApplied (five containers, with and without playhead-encoder), TestReviewFindsIgnoredFormats.
