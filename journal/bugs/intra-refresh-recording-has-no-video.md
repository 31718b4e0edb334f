# A recording of H.264 with intra refresh had no video

**Found by** the developers (models), in a test of [seeks in such video](intra-refresh-seek-reads-whole-title.md).

**Symptom.** MPEG-TS that starts after the only IDR picture, as each recording of such a live stream does, played as audio only. Without audio it was refused.

**Cause.** The probe lets ffprobe decode only keyframes. This stream has none that the decoder accepts, so it had no size and counted as undecodable.

**Fix.** If H.264 has packets but no video has a size, the probe repeats the analysis with all frames. The review sees the new stream.

**Cost.** One more process in the probe of such a source. The picture starts when the first refresh is complete.

**Test.** `TestRecordingThatStartsWithinAnIntraRefreshHasVideo`.
