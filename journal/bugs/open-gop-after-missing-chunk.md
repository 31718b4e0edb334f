# Open GOPs had wrong frames after a missing chunk that changes the parameter sets

**Found by** an independent tester (a model) of the media fixes. 97a6821 has it too.

**Symptom.** Two x264 files with open GOPs and different CRFs were joined into one MP4 file and sealed. Without the chunk that has the join,
a later segment had status 200 and 50 wrong frames of 50.

**Cause.** `Video.MayHideSetChange` exempted all open GOPs, so that [titles without a change play](missing-chunk-regressions.md) past a missing chunk.

**Fix.** Another encode starts with an IDR picture. The probe and the audit keep the exemption only if the index shows that each unread keyframe
is presented after the next packet, and so is open. Otherwise later keyframes without their own sets give `source_damaged`.

**Cost.** No read is added. Some unchanged titles with in-band sets in only their first keyframe are refused past the chunk, like those with closed GOPs:
in Matroska, whose index lacks the order of frames, and if an unread keyframe follows no B-frame.

**Test.** `TestOpenGOPsPlayPastAMissingChunkOnlyWithoutAJoin`.
