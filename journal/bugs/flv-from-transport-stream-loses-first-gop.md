# An FLV file that was copied from MPEG-TS lost its first GOP

**Found by** an independent tester (a model) of clients and formats. It came with the passages of joined recordings, and was never released.

**Symptom.** After `ffmpeg -i x.ts -c copy x.flv`, the first 10 s showed a still frame, or were left out.

**Cause.** ffmpeg writes an empty AAC sequence header before it has seen an ADTS frame. The real one differed from it, and so started a passage.

**Fix.** An empty sequence header is no configuration. For a real change within a GOP, see passage-within-gop-loses-video.md.

**Cost.** None.

**Test.** TestFLVWithAnEmptyAudioConfigurationIsOnePassage.
