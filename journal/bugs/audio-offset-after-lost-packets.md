# Audio offsets after damage in MPEG-TS

Seeds 52, 90, 92 and 167 of `TestRandomAccessByPacketIndexMatchesSeeks` failed, and the oracle was wrong.
Damage removes 0.6 to 10.7 ms of audio. Jobs take a step under 15 ms for jitter, as at c36299b, and close it. A job that starts after the step is exact again, and a seek
starts earlier than an indexed job. So the two differ for one segment, and the indexed one is right.

| Option | Result |
|---|---|
| A lower threshold for MPEG-TS, whose clock is exact | Not built. Intact recordings with jitter would get clicks, and every stored MPEG-TS title a new version |
| Continuity counters, to tell loss from jitter | Not built. Only the indexed job has them, so the two would still differ |
| Each window equals the seek's or the undamaged source's | Seed 92 passed. The others failed in the one window in which AAC blends the two offsets, and 167 also at a second damaged frame |
| **The same, but one window may differ where the seek itself is wrong** | Chosen. Undamaged sources are compared as before. docs/media.md now states the 15 ms |
