# Untagged VP8 and Theora in HD were converted as BT.709

**Found by** an independent tester (a model) of clients and formats.

**Symptom.** The tester saw a green of 165 instead of 190 in 720p.

**Cause.** Untagged video of that size counts as BT.709, but both codecs define only the matrix of BT.601.

**Fix.** They are BT.601 unless the container states a matrix. The review compares the conversions.

**Cost.** None.

**Test.** TestUntaggedVP8AndTheoraAreBT601.
