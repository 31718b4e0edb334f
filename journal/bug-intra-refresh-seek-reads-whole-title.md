# A seek in H.264 with intra refresh decoded the whole title

**Found by** an independent tester (a model), as a refusal around a missing chunk.

**Symptom.** With a chunk missing at 30 s, the segments at 10 and 20 s answered 422, and so did later ones. In an intact title of 10 minutes, a seek took 24 s in MP4 and 17 s in MPEG-TS.

**Cause.** After a seek, the filters wait for a frame that the decoder flags as a keyframe. With periodic intra refresh, only the first is one.
Each seek decoded to the end of the source, and the last attempt decoded from its start.

**Fix.** The probe takes the refresh period from the options that x264 writes into the first packet. A seek starts that much earlier, and accepts the first P-frame,
because the decoder withholds frames until the refresh is complete. For eight sources, ffmpeg's frames after such a seek were bit-identical to a sequential decode.

**Cost.** None. The seeks take 0.18 and 1.1 s, and that in MP4 reads 1 MiB instead of 133.

**Open.** A source of another encoder, or without that first packet, still has the symptom. No fix was tried: no such source was at hand to check that its recovery is exact.

**Tests.** `TestSeekInIntraRefreshReadsOnlyNearbyPackets`. `TestSeekInIntraRefreshOfAnUnknownEncoderReadsOnlyNearbyPackets` is expected to fail.
