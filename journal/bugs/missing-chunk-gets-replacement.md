# One worker that lacked a chunk had an intact original encoded

**Found by** an independent tester (a model), with one of three workers on an incomplete copy of the source.

**Symptom.** 2 or 3 of 15 segments of an original were lossy replacements, and stayed so.

**Cause.** A remux reported a missing chunk or a zero-filled packet as a segment that needs an encode. A gateway confirms a failure with a second worker, but not that answer,
and a healthy worker then encoded the segment.

**Fix.** Such damage is a failure, as it already was for codecs without replacements. An encode of the same bytes would have failed too.

**Still possible.** A copy with zeros in only a part of an H.264 packet gets a replacement, with the right frames.

**Test.** `TestUnreadableChunkIsNoReasonForAReplacement`.
