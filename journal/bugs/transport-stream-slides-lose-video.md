# A slide lecture in MPEG-TS over 64 MiB had no video track

**Found by** an independent tester (a model) of clients. 30 slides in 97 MB played as audio only.

**Cause.** x264's look-ahead held all frames, so they lay in 7 kB near the end, which no sample contained.

**Fix.** If the program map lists video that the start of the source lacks, the probe reads up to its first packet, for at most 1 GiB. The review sees the new stream.

**Cost.** That read, also for a listed stream that has no packets. See listed-video-without-packets-delays-title.md.

**Test.** `TestSlidesInOneShortRangeOfALargeTransportStreamGetATrack`.
