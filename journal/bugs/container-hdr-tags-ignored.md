# HDR that only the container states was not tone-mapped

**Found by** an independent tester (a model) that rechecked the fixes for media formats.

**Symptom.** On a running cluster, PQ grey in HEVC and AV1 came out as RGB 125 instead of 184, in MP4 and Matroska. H.264, MPEG-2, MPEG-4 and VP9 were right.

**Cause.** These two decoders replace the container's colour description with that of the bitstream, even if it has none.

**Fix.** If the first frame lacks the matrix, the primaries or the transfer, the probe reads the container's without a decoder, as for ProRes.
They apply to each frame that states none. The review compares the conversions.

**Cost.** One more ffprobe in the probe of untagged HEVC and AV1. Not measured.

**Test.** TestHDRTakesItsColorsFromTheContainer.
