# One wrong timestamp silenced a title, or added hours to it

**Found by** an independent tester (a model) of media formats.

**Symptom.** A flipped bit in the first audio PTS made all audio silent. A wrong composition offset gave a title of 9,009 s. An outlier in mid-title
froze the rest of its job.

**Cause.** Starts and ends came from single packets, and the filters take every jump for a gap.

**Fix.** A timestamp counts only if a neighbour confirms it. Every read of an MPEG stream passes a filter that removes an unconfirmed one, so ffmpeg
infers it. In MP4 and Matroska, the packet gets the time that is missing among its neighbours, and a displaced MP4 fragment follows the one before it.
In FLV, the tag gets the time of its neighbour. A frame after a pause is no outlier, since later frames reach its time. The review finds outliers in
MP4 and FLV, and in other sources up to 32 MB or by their duration.

The first filter read the neighbours of every header that was alone in a 32 kB read, which doubled the reads of a probe. It now remembers the last
headers.

**Cost.** MPEG reads are copied and scanned once more. Not measured. If the first keyframe of an MPEG stream loses its timestamp, the title starts up
to a few frames later. For the very last frame, see last-timestamp-wrong.md.

**Tests.** TestTimestampOutlierCostsAtMostOnePacket (29 inputs), TestReviewFindsTimestampOutliers.
