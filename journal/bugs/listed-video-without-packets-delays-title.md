# A listed video stream without packets delays its title (open)

**Found by** an independent tester (a model). At 100 MB/s, the first segment of 388 MB of MPEG-TS took 9 s, and over 800 MB were read.
97a6821 took 1.6 to 3.2 s, and read about 110 MB.

**Cause.** `findListedVideo` reads up to 1 GiB for the first packet of that stream.

**Tried.** Without the search, the tester measured 1.7 s. It stays, because samples cannot tell this source from
[one with slides](transport-stream-slides-lose-video.md), and a lost video track is worse than the delay.

A search of 64 MiB instead of 1 GiB cut the reads of the probe of 183 MB from 409 to 279 MB, and lost the video of
`TestSlidesInOneShortRangeOfALargeTransportStreamGetATrack`. The two kinds of source differ only in a few kB at an unknown offset, and the first playlist must list
the track, so every shorter or later search gives some title a version without its video.

**Test.** `TestListedVideoWithoutPacketsAddsNoFullRead` is expected to fail.
