# Colours were wrong after a change of matrix or transfer

**Found by** an independent tester (a model) of media formats.

**Symptom.** An SD passage in an HD broadcast had shifted colours, and PQ after SDR was not tone-mapped. The tags of SD ProRes were ignored.

**Cause.** The filters took matrix, primaries and transfer from the probe. One filter graph cannot change its conversion. The ProRes decoder of ffmpeg
5.1 replaces the container's tags with those of the frame header, even if it has none.

**Fix.** A `showinfo` filter logs the colours of each output frame, unless the index shows that the SPS is constant. Where they need another
conversion, the job ends its process at that frame, and starts another. It holds the frames of the incomplete segment, so a change within a segment or
part is exact. Replacements in an original are converted to the original's colours. The probe takes the colours of the first frame, and for untagged
ProRes those of the container. The review compares eight sampled keyframes with the stored description.

**Cost.** A job whose frames differ from the title's first starts one process in vain, and a segment with a change has a further keyframe. Not
measured. The protocol of playhead-encoder is 5, because it must log at the level of `showinfo`.

**Tests.** TestColorsFollowEachFrame (six inputs), TestReplacementHasTheColorsOfTheOriginal, TestProResTakesItsColorsFromTheContainer,
TestReviewFindsIgnoredFormats, TestReviewKeepsConstantFormats.
