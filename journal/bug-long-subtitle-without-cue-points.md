# A long Matroska subtitle without a cue point was missing after a seek

**Found by** the developers (models), who had recorded it as a limit.

**Symptom.** On a running cluster, a subtitle of 10 s across 115 MB, with a short one within it, was missing from its last segment.

**Cause.** Without cue points, a job searches 32 MiB backwards, and further only up to the previous subtitle.

**Fix.** A scan of all blocks lists the subtitles that this search would miss, and the probe stores them. Up to 256 MiB, the probe runs the scan.
For a larger source the audit does, and a title with such a subtitle gets a new version from a full probe. The review runs the same scan, or leaves it to the audit.

A job whose search has not reached the first cluster waits until the audit has passed its segment. The audit ends at the first such subtitle. The scan
resumes after a missing chunk. Such an audit releases the jobs but does not pass, so it is repeated until the chunk is back.

**Cost.** A source over 32 MiB whose subtitles have no cue points is read once more as a whole. Above 256 MiB, the subtitles of the first seeks wait for a read of
all bytes before them. A tester (a model) measured 13.6 to 19 s for 1 GB at 100 MB/s, against 0.6 s in 97a6821, while video stayed at 0.4 s. No cheap evidence
tells which titles have such a subtitle, so this wait is a known issue: `TestSubtitlesWithoutCuePointsWaitForNoAudit`.

**Test.** TestLongSubtitleWithoutCuePointsInALargeSource. TestBoundedSearchesOfALargeSourceAreWarnings no longer expects a warning for 41 MB, which the probe now scans.
