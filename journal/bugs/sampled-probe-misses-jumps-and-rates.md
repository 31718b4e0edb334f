# A jump or a faster passage between the samples of a probe

**Found by** the developers (models), as limits of sampling. All are fixed: for faster passages, see [the frame grid](../frame-grid.md).

**Symptom.** In MPEG-TS of 280 MiB, forward jumps of 11 to 16 s played as gaps. A 30 fps passage in 15 fps Matroska loses half its frames.

**Cause.** The probe samples a large source, and no job compared its packets with the result.

**Fix.** A job watches the timestamps in the bytes that it reads, and confirms a jump by the criteria of the probe. It then asks for a full probe
before it publishes, and that probe scans all timestamps.

**Cost.** An affected title gets one new version, whose viewers wait for a read of the whole source. An ordinary MPEG-TS title of 40 minutes, in an S3 mock with
30 ms of latency, read 187-189 MB for its probe and a cold seek of 0.23-0.26 s, against 189-191 MB and 0.23-0.46 s before (two runs).
MPEG-TS and MPEG-PS of over 100 MiB kept their versions with a missing chunk, and with each of six flipped bits of a timestamp.

**Undone.** Jobs also checked the frame rate of their packets, which gave the test its 30 fps. An independent tester (a model) then showed that one capture stall
of 200 ms in plain Matroska gave 410 during playback. A stricter criterion would still end the versions of ordinary variable-rate recordings.

**Short audio streams** had no track. The probe now stores the IDs of all streams that it has seen, including those that it has rejected. A job that reads two packets of another audio stream
asks for a full probe. A cold seek in ordinary MPEG-TS took 0.27 s, against 0.30 s, and a flipped bit of a PID or a missing chunk started no version.

**Small Matroska** of 24 or 25 fps was scanned only if its header or first frames suggested a higher rate, so a 30 fps passage lost frames. Up to 32 MiB, the probe now reads the times of all blocks.
That of 31 MB of MPEG-4 reads 29 MiB instead of 11, and takes 0.67 s instead of 0.62. H.264 was read whole already.

**Tests.** `TestForwardJumpsBetweenTheSamplesAreRemoved`, `TestShortStreamBetweenTheSamplesIsPlayed`, `TestFasterPassageOfSmallMatroskaKeepsItsFrames`,
`TestFasterPassageBetweenTheSamplesKeepsItsFrames`.
