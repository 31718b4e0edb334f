# Zeros in the OpenDML index of an AVI file froze the picture and shifted the audio

**Found by** a developer (a model), after [the same bug of `idx1`](avi-index-with-zeros.md).

**Symptom.** Up to 4 KiB of zeros were written at eight positions in the indexes of a file of 1.2 GB. Four gave wrong answers on a cluster: a frame that was 11 s old,
audio that was 11 s ahead, silence, and no audio track.

**Cause.** ffmpeg omits the packets of such entries, and does not count their bytes of PCM.

**Fix.** The probe rebuilds each run of zero entries from the chunk headers, and accepts the result only if that leads to the next intact entry. Otherwise it hides
all OpenDML indexes. Zeros that stand for dropped frames, which have no chunk, stay; no such file was at hand. All eight cases now play right.
The review supersedes a version without the patches.

**Cost.** The probe reads those indexes once more, 8 bytes for each packet. That of the intact file took 0.78 s, against 0.82 s.
With hidden indexes, a job after the first GiB reads from there. A damaged header of an index plays right, as before, but its probe takes up to 6.8 s.

**Tests.** `TestAVIWithZerosInItsOpenDMLIndexKeepsItsTimes`, `TestRepairOfAnOpenDMLIndexSurvivesFlippedBytes`.
