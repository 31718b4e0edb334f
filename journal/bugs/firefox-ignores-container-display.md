# Firefox showed originals with the wrong aspect ratio or colours

**Found by** an independent tester (a model) for the aspect ratio, and by the developer (a model) of those originals for the colours.

**Symptom.** HEVC of 720x576 whose Matroska file states 16:9 was 30% too narrow. Untagged standard definition in HEVC, VP9 or AV1 showed green of 160 as 136.

**Cause.** Firefox reads both only from the bitstream. Only H.264 had its headers rewritten.

**Fix.** The VUI of an HEVC SPS is rewritten by the code for H.264, and the result is parsed again and compared. A VP9 keyframe gets its three bits of colour space,
and an AV1 sequence header a colour description. The plan stores the colours, so a plan without them yields its old bytes.

Refusing such titles would have been shorter, but untagged standard definition is common, and each would cost encodes.

**Cost.** Each such keyframe is copied once more. An index pass ends a stored version whose aspect ratio was wrong. It keeps one without colours, which is right in other
browsers, so that needs a purge.

**Tests.** `TestBitstreamOfAnOriginalStatesItsAspectRatioAndColors`, `TestStoredOriginalWithoutColorsKeepsItsBytes`.
