# A listed video stream without packets delays its title (open)

**Found by** an independent tester (a model). At 100 MB/s, the first segment of 388 MB of MPEG-TS took 9 s, and over 800 MB were read.
97a6821 took 1.6 to 3.2 s, and read about 110 MB.

**Cause.** `findListedVideo` reads up to 1 GiB for the first packet of that stream.

**Tried.** Without the search, the tester measured 1.7 s. It stays, because samples cannot tell this source from
[one with slides](bug-transport-stream-slides-lose-video.md), and a lost video track is worse than the delay.

**Test.** `TestListedVideoWithoutPacketsAddsNoFullRead` is expected to fail.
