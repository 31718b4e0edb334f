# A long Matroska subtitle without a cue point was missing after a seek

**Found by** the developers (models), who had recorded it as a limit.

**Symptom.** On a running cluster, a subtitle of 10 s across 115 MB, with a short one within it, was missing from its last segment.

**Cause.** Without cue points, a job searches 32 MiB backwards, and further only up to the previous subtitle.

**Fix.** A scan of all blocks lists the subtitles that this search would miss, and the probe stores them. Up to 256 MiB, the probe runs the scan.
For a larger source the audit does, and a title with such a subtitle gets a new version from a full probe. The review runs the same scan, or leaves it to the audit.

A job whose search has not reached the first cluster waits until the audit has passed its segment. The audit ends at the first such subtitle. After a missing
chunk, which can hold one, such a job gives `source_damaged`. The probe had taken that chunk for the end of its scan.

**Cost.** A source over 32 MiB whose subtitles have no cue points is read once more as a whole. Above 256 MiB, the subtitles of the first seeks wait for a read of
all bytes before them. Video and audio segments do not. Not measured.

**Test.** TestLongSubtitleWithoutCuePointsInALargeSource. TestBoundedSearchesOfALargeSourceAreWarnings no longer expects a warning for 41 MB, which the probe now scans.
