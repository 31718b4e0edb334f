# A jump or a faster passage between the samples of a probe stayed wrong

**Found by** the developers (models), as limits of sampling.

**Symptom.** In MPEG-TS of 280 MiB, forward jumps of 11 to 16 s played as gaps. A 30 fps passage in 15 fps Matroska lost half its frames.

**Cause.** The probe samples a large source, and no job compared its packets with the result.

**Fix.** The job that reads either asks for a full probe before it publishes, and that probe now scans all timestamps. Jumps are watched in the bytes
that the job reads, and confirmed by the criteria of the probe. The rate is checked in the indexed packets of Matroska, and otherwise by ffprobe.

**Cost.** An affected title gets one new version, whose viewers wait for a read of the whole source. Each video job of a title over 32 MiB without an index, at under
24 fps, runs one more process. Other jobs read more only where their timestamps have a gap of over 10 s.

**Still open.** Unindexed video at 24 or 25 fps is not checked, since every ordinary broadcast job would run that process. A short audio stream is not searched for:
a job cannot tell it from one that the probe has rejected.

**Tests.** `TestForwardJumpsBetweenTheSamplesAreRemoved` and `TestFasterPassageBetweenTheSamplesKeepsItsFrames`. Expected to fail:
`TestFasterPassageOfUnindexedVideoAtAUsualRateKeepsItsFrames`, `TestShortStreamBetweenTheSamplesIsPlayed`.
