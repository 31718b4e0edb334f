# The review kept the wrong slides that 97a6821 had stored

Found by an independent tester (a model) of the media fixes. Slide lectures in Matroska without B-frames, and pauses in MPEG-PS,
kept their versions with 11 of 11 segments wrong.

**Cause.** The review modelled only one way in which the old search stopped, and looked at no encoded video.

**Fix.** It takes the 8 smallest and 16 evenly spaced video segments. One that ends on a still picture is encoded again, and both
last frames are compared in cells of 8 by 8 pixels. That also finds video that a fault of a worker froze, if it is among the
smallest.

**Cost.** Up to 24 store reads for each review, and as many encodes for a source with stills that is not MP4. Not timed. It is a
sample: a wrong segment outside it stays.

**Test.** `TestReviewOfASegmentFindsAHeldFrame`.

**Closed** by [deleting the reviews](../upgrades.md). Every title of these releases now gets a new version, including MPEG-PS with short pauses.
