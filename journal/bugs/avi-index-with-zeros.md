# Seeks after a zero-filled range of an AVI index showed later frames

**Found by** an independent tester (a model). 97a6821 has it too.

**Symptom.** With 4 KiB of zeros in the index, later segments were 3.8 s ahead.

**Cause.** ffmpeg takes the timestamp of a seek from the number of entries before it, and skips entries without a stream ID.

**Fix.** `avi.RepairIndex` rebuilds those entries of the `idx1` chunk from the chunk headers, and accepts them only if they lead to the next intact entry.
The manifest stores them as patches. If that fails, or over 80 KiB are damaged, a patch hides the index, so that jobs count the chunks.
The review supersedes a version without the patches. For files over 1 GiB, see opendml-index-with-zeros.md.

**Cost.** The probe reads `idx1` once more, 16 bytes for each packet, and the chunks of the lost entries. Their keyframe flags are lost, so a seek there starts before them.

**Test.** `TestAVIWithZerosInItsIndexKeepsItsTimes`.
