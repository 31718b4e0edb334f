# VP8 lost its full range, and VP9 the container's matrix

**Found by** an independent tester (a model) of clients. In Chromium's recording of a canvas, grey 238 became 255, and 16 became 0, also on 97a6821.
VP9 with a matrix only in the container had wrong colours.

**Cause.** The decoder of VP8 labels frames as limited range, and the scaler followed the label. That of VP9 replaces the container's matrix with an unknown one.

**Fix.** The scaler gets the container's range for VP8. The probe reads the container's colours for VP9, as for HEVC and AV1. The review supersedes both kinds of title.

**Cost.** One more ffprobe of the header for VP9 without a complete colour description. Its time was not measured.

**Test.** `TestVP8TakesItsRangeFromTheContainer`, `TestVP9WithoutAMatrixTakesThatOfTheContainer`.
