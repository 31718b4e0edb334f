# Firefox stopped after a segment from a worker with another x264

**Found by** the developers (models), who had recorded that no browser was tested with such a mix.

**Symptom.** A track whose second segment has its own SPS and PPS, between two that use those of the init segment, was appended to a media source.
Firefox ended with a media error at the third segment. Chromium played it.

**Cause.** Firefox configures a new decoder with only the in-band parameter sets, and keeps it.

**Fix.** Such a keyframe also carries the sets of the init segment, as replacements in an original already did. Both browsers then played all three segments.

**Cost.** About 40 bytes for each such keyframe. The review does not find stored segments of this kind: only a purge removes them.

**Test.** TestSegmentsPlayBetweenThoseOfAnotherX264 checks the sets.
