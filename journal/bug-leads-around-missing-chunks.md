# Leads about missing chunks and track order

**Found by** independent testers (models), who had no time to repeat them. Each was tried on the real programs.

| Lead | Result |
|---|---|
| A larger picture in a missing chunk keeps small renditions after the chunk is back | It does not occur in MP4, Matroska or MPEG-TS. The next job starts a new version, which has the larger rendition. Over 32 MiB, the job at that picture then ends that version too, as for an intact title |
| A title with a missing chunk gets a new version on an upgrade from 97a6821 | It did not occur: 13 damaged titles in MP4, Matroska, MPEG-TS and FLV kept theirs, whether they lost the chunk before or after their probe |
| A late audio stream changes the track order of large MPEG-TS | At any size, it follows those that play from the start, one of which is the default. The languages are right. docs/tracks.md states this order |

**Open.** The upgrade test showed that FLV without an index refuses a segment after a chunk that it has lost since its probe, because each job reads from the start.
A probe after the loss resumes behind the gap. No fix was tried: a new version would discard the stored segments of the lost chunk, which can be their only copy.
`TestFLVPlaysPastAChunkThatWasLostAfterItsProbe` is expected to fail.
