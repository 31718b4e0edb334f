# Matroska subtitles vanished beside B-frames at a low frame rate

**Found by** an independent tester (a model) of media formats.

**Symptom.** 6 of 19 cues were in no segment, with status 200.

**Cause.** The scan ended at the first block of any track that lay 1 s after the segment, and a reordered frame is stored seconds before
its time. The scan also began at a video cue, which can lie minutes after the subtitles of its time.

**Fix.** Each subtitle cue point that overlaps the segment is read at its own cluster, until its block is seen. The scan from the video cue
remains for blocks without a cue point, and ends after 17 later blocks in a row. A track without cue points is searched by bytes in both
directions, instead of by the video's times.

**Cost.** A track without cue points is also read forwards to its next subtitle, for at most 32 MiB. Not timed.

**Test.** TestMatroskaSubtitlesBesideSparseVideo checks every segment of five layouts.
