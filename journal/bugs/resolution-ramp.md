# A recording that started small was served only at its first size

**Found by** an independent tester (a model) of media formats.

**Symptom.** A 720p WebRTC recording whose first 2 s had 320x180 got one rendition of 320x180.

**Cause.** The probe took the size from the first packets.

**Fix.** Below 1080p, the probe samples four keyframes. It adopts the largest if that adds a rendition, or has over 2.5 times the area. Go compares
the sequence headers first, so ffprobe runs only for a keyframe that differs. H.264 and HEVC in MP4 and Matroska are sampled only if the first
keyframe has its own SPS, which leaves the usual probe as it was. In FLV, another size starts a passage. The review sees the changed tracks.

A first version let ffprobe seek in MPEG streams. It exceeded the read budget of TestSegmentsReadLittleOfTheSource, and ffprobe 5.1 crashed at a late
audio stream. It now gets only a short section around the keyframe.

**Cost.** Four reads of a keyframe in the probe of a sampled title. A title whose size was adopted has no original. For a larger size that no sample meets,
see short-larger-picture-reduced.md.

**Tests.** TestRenditionsFitAPictureThatGrows (six inputs), TestJoinedRecordingsPlayInOrder.
