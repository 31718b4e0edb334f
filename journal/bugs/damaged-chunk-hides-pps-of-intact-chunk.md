# A damaged chunk hid the PPS of an intact chunk

**Found by** an independent tester (a model). With a flipped bit in chunk 69 of an 80 MiB MP4, and a PPS between keyframes in chunk 71,
a later segment had status 200 and 15.3 dB, against 52.9 dB.

**Cause.** The packet scan dropped the rest of an 8 MiB range at its first unreadable sample, and the audit reported that range as covered.

**Fix.** The scan resumes after the damaged samples, in the audit, the probe and the seek check.

**Cost.** An exponential search for the end of each damaged run. Not measured. It can skip an intact run between two damaged
chunks of one range, if that has fewer samples than the damaged run before it.

**Test.** `TestPacketScanFindsSetsBetweenKeyframesAfterADamagedChunk`.
