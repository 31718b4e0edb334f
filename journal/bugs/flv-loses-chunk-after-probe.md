# FLV did not play after a chunk that it had lost since its probe

**Found by** a developer (a model), while [testing an upgrade](leads-around-missing-chunks.md).

**Symptom.** All segments after the chunk were refused with `source_damaged`.

**Cause.** Without an index, ffmpeg reads FLV from its start. Only a probe could resume after a gap, and a new version would discard
the stored segments of the lost chunk, which can be their only copy.

**Fix.** After a failed read, the job finds the bounds of the gap, and retries with the codec configurations and the tags after it, for up to 16 gaps.
These inputs count as a seek that can land late, so a segment that needs a lost tag is still refused. The version stays.
Video whose GOPs depend on earlier ones is excluded, as in a probe.

**Cost.** None for an intact source. A job after a gap first reads up to it, and then bisects each gap with reads of one byte.

**Test.** `TestFLVPlaysPastAChunkThatWasLostAfterItsProbe` compares each segment that plays with that of the intact source.
