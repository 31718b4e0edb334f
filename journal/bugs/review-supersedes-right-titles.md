# The review gave three kinds of right titles new versions

Found by an independent tester (a model) of the media fixes. They were ZMBV in AVI, G.726 in WAV, and an MP4 whose audio edit is
0.3 s longer than its video edit.

**Cause.** The probe marks the seeks of the first two as unreliable as a precaution, and the review took that for a defect. For
the MP4, the probe counted the audio after the title's end, so it took the video for cut, which also removed its original.

**Fix.** The review exempts those two codecs, and both uses of the title's end share `Description.FindEnd`.

**Cost.** None.

**Test.** `TestReviewKeepsTitlesThatResembleWrongOnes`.
