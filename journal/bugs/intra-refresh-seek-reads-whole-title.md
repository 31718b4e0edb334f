# A seek in H.264 with intra refresh decoded the whole title

**Found by** an independent tester (a model), as a refusal around a missing chunk.

**Symptom.** With a chunk missing at 30 s, the segments at 10 and 20 s answered 422, and so did later ones. In an intact title of 10 minutes, a seek took 24 s in MP4 and 17 s in MPEG-TS.

**Cause.** After a seek, the filters wait for a frame that the decoder flags as a keyframe. With periodic intra refresh, only the first is one.
Each seek decoded to the end of the source, and the last attempt decoded from its start.

**Failed fix.** The probe takes the refresh period from the options that x264 writes into the first packet. A seek starts that much earlier, and accepts the first P-frame,
because the decoder withholds frames until the refresh is complete. For eight sources, ffmpeg's frames after such a seek were bit-identical to a sequential decode.

With it, the seeks took 0.18 and 1.1 s, and that in MP4 read 1 MiB instead of 133.

**Without those options,** the probe takes the period from a recovery point message that promises an exact match and precedes a P slice. It examines only
packets that it reads anyway: those of the search for parameter sets in MP4 and Matroska, and the first 100 of MPEG-TS. In twelve x264 sources without
the options (MP4 and MPEG-TS, whole and cut, with B-frames and slices), four segments each decoded to the same pixels as those of a sequential decode.
No stream of another encoder was at hand, so for those the fix relies on the message. The conformance stream CI1_FT_B has none.

**Open.** [The fix was undone](intra-refresh-seek-gives-wrong-frames.md), with both searches for the period, because it stored wrong frames.

**Tests.** `TestSeekInIntraRefreshReadsOnlyNearbyPackets` and `TestSeekInReorderedIntraRefreshReadsOnlyNearbyPackets` are expected to fail.
