# A probe during the copy of a chunked title gave wrong frames for good

Found by an independent tester (a model) of sources. A title was opened when only chunk 0 had arrived. After the copy, seeks past
a PPS change had 16 dB PSNR. Other titles lost their original.

**Cause.** The probe takes an unreadable chunk for damage of the content, and skips it. The chunk's arrival does not change the
revision.

**Fix.** The probe records the ranges that it could not read, up to 16, in its manifest. Each job of such a title first repeats
those reads, and supersedes the version if one succeeds. This covers every decision of the probe, and restored chunks as well as
late ones.

**Rejected.** Failing the probe for a missing chunk: the probe of a local MP4 reads every keyframe, so one lost chunk would cost
the whole film.

**Cost.** A title that was probed without one of its chunks gets a new version when that returns. Until then each job repeats the
failing reads (not measured). While the chunk is missing, a parameter set inside it is unknown to any decoder.

**Test.** `TestRestoredChunkSupersedesTheProbeThatLackedIt`. A review with such a read fails: `TestReviewThatLacksAChunkDoesNotPass`.
