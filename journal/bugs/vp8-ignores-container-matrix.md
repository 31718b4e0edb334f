# VP8 that its container tags as BT.709 was converted as BT.601

**Found by** an independent tester (a model) that rechecked the fixes for workers. It came with the fix for changing colours, and was never released.

**Symptom.** Every frame had shifted colours, and the review replaced a right version.

**Cause.** The decoder labels every frame BT.601, and a frame's colours had precedence over the stream's.

**Fix.** They have precedence only for codecs whose bitstream can state them. Of eight codecs with tags only in the container, VP8 was the only one
for which ffprobe 5.1 and 7.1 report other colours for a frame than for the stream.

**Cost.** None.

**Tests.** TestVP8TakesItsColorsFromTheContainer.
