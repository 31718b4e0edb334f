# A missing chunk stopped segments that 97a6821 had played

**Found by** an independent tester (a model) of the media fixes.

**Symptom.** In a sealed title without one chunk, all later video answered 422: in MP4 with open GOPs that was remuxed from MPEG-TS, and in AVI and MXF.

**Causes.**
- Such an MP4 file has parameter sets in its only IDR picture, and none in its other keyframes. That counted as a sign that the chunk could hide a change.
- The scan for a larger picture failed at the chunk, so only the prefix was probed.

**Fix.** The probe records open GOPs. They are refused after the chunk only if a readable packet changes the parameter sets. After a failed read, the scans for
picture sizes, frame rates and parameter sets fall back to samples. So WMV, and H.264 in a small AVI file, play too, which they did not in 97a6821.

**Comparison.** Both builds played 23 combinations of container and codec, in about 13 MB and 17 of them in 80 MB, each without one of four chunks. No segment
with status 200 of the new build had a wrong frame number or silence. Over 1,000 segments play only now. Two AVI segments that border the chunk played only with 97a6821, for an unknown cause.

**Kept.** If the first keyframe has parameter sets and later IDR pictures have none, the video after the chunk is refused, although 97a6821 played it.
`TestSeekPastAChunkThatTheProbeCouldNotRead` has such a title, in which those frames would be wrong.

**Cost.** A title with open GOPs whose only change of parameter sets lies in the missing chunk is decoded with the earlier sets, as is one without in-band sets.

**Test.** `TestSegmentsAfterMissingChunksMatchTheIntactSource`.
