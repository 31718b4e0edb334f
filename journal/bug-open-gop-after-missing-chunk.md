# Open GOPs have wrong frames after a missing chunk that changes the parameter sets

**Open.** Found by an independent tester (a model) of the media fixes. 97a6821 has it too.

**Symptom.** Two x264 files with open GOPs and different CRFs were joined into one MP4 file and sealed. Without the chunk that has the join,
a later segment had status 200 and 50 wrong frames of 50.

**Cause.** `Video.MayHideSetChange` exempts open GOPs, so that [titles without a change play](bug-missing-chunk-regressions.md) past a missing chunk.
`TestSeekPastAChangeInAMissingChunk` has the same effect without that exemption: its title has no readable in-band sets.

**No fix was attempted.** Without the exemption, right segments that 97a6821 played were refused.

**Test.** `open_gop_wrong_frames_after_missing_chunk` is expected to fail.
