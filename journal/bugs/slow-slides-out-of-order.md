# Slides under 0.5 fps with timestamps in decoding order were shown out of order

**Found by** an independent tester (a model) of clients and formats.

**Symptom.** Twelve H.264 slides that were copied from AVI to MP4 showed 0, 4, 0, 4, 8 and so on.

**Cause.** Such frames are timed by counting, at the nominal rate. That is 1 fps for every slower video, so the check of the order was skipped for slides.

**Fix.** If the first frames have a constant distance, they are counted at that distance. The review compares it.

**Cost.** None. Slides at irregular times whose container has lost the presentation times of B-frames still cannot be counted.

**Tests.** TestSlowSlidesFromAVIKeepTheirOrder. TestCutSlidesKeepTheirTimes now checks six slides instead of the first.
