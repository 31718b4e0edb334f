# Leads about missing chunks and track order

**Found by** independent testers (models), who had no time to repeat them. Each was tried on the real programs.

| Lead | Result |
|---|---|
| A larger picture in a missing chunk keeps small renditions after the chunk is back | It does not occur in MP4, Matroska or MPEG-TS. The next job starts a new version, which has the larger rendition. Over 32 MiB, the job at that picture then ends that version too, as for an intact title |
| A title with a missing chunk gets a new version on an upgrade from 97a6821 | It did not occur: 13 damaged titles in MP4, Matroska, MPEG-TS and FLV kept theirs, whether they lost the chunk before or after their probe |
| A late audio stream changes the track order of large MPEG-TS | At any size, it follows those that play from the start, one of which is the default. The languages are right. docs/tracks.md states this order |

The upgrade test also showed that [FLV did not play after a chunk that it had lost since its probe](flv-loses-chunk-after-probe.md).
