# A wrong timestamp of the last frame added up to hours to a title

**Found by** the developers (models), as a limit of timestamp-outlier.md.

**Symptom.** On a running cluster, one flipped bit turned 6 s into 4,200 s (FLV), 5,249 s (MP4 without an edit list) and 22 s (Matroska).

**Cause.** Only a later packet could contradict a timestamp, so the last one counted as the end of a pause.

**Fix.** The declared duration takes the role of the later packet. A last timestamp is replaced if it alone lies over 1 s beyond that duration, and the
frames before it have at least 10 fps (MP4, Matroska) or end at that duration (FLV). The review sees the changed duration.

**Cost.** None. If the muxer itself got the wrong timestamp, it declares the longer duration, and the file is that of a real pause. The same holds
without a declared duration, as in live Matroska and fragmented MP4.

**Tests.** TestTimestampOutlierCostsAtMostOnePacket (six more inputs), TestLastFrameAfterAPauseIsNoOutlier.
