# A 1080p worker exceeded a memory limit of 1 GiB

Found by an independent tester (a model) of the core. With two seeking viewers and 32 threads, the worker and its children held up
to 1,113 MiB of anonymous memory.

**Cause.** The threads of an encode ignored the limit. One thread takes 200 MiB, 4 take 280 to 350 MiB, and 16 take 510 to 630
MiB. Launched ffmpeg processes were not counted at all.

**Fix.** Each video encode reserves 200 MiB, and 40 MiB for each further thread, in proportion to its source's pixels. It gets
only the threads that leave room for two one-thread encodes, and ends the idle processes that no longer fit. The same load then
peaked at 588 MiB.

**Cost.** Under a limit of 1 GiB, a 1080p encode has one thread, so a cold seek is slower (not measured). Without a limit nothing
changes.

**Test.** `TestEncodesFitIntoTheMemoryLimit`. In those runs, the worker read its limit from mock cgroup files.

A later tester (a model) ran d2c572a with 1080p under real cgroup limits: no process was killed in 8 runs, with peaks of 686 MiB under 1 GiB and
1,552 MiB under 2 GiB. At 320 MiB, below the documented minimum, both workers were killed.

In another run, each ffmpeg had a real `RLIMIT_DATA` of 60 to 214 MiB. Nine claims failed as the worker's error, and all segments were right afterwards.
