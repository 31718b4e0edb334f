# Seeks into long GOPs are late on single-core workers (open)

- **Found by** the runs of [reference-archive](../reference-archive.md) and [long-preroll](../long-preroll.md), which the table repeats.
- **Cause:** every part of a segment decodes from the previous keyframe, so only threads or a faster core shorten that time.
- **Attempts:** no new one. [Workers with more cores](../../docs/media.md#worker-size) avoid it.
- **Test:** `TestNoSegmentOfALongGOPIsLateBelowCapacity` in internal/bench/policy, expected to fail. With 8 s GOPs at 70% load, it has 4 late waits, of up to 3.6 s.

| 1080p H.264 on one core | Seconds |
|---|---|
| The decode to the end of an 8.3 s GOP | 1.5 to 2 |
| The part at its end, with the probe and reads | Up to 3.4 |
| The last segment of a 10 s GOP in MPEG-TS, which has no index | 4.1 |
| The p99 wait with 10 s GOPs at 55% load, where 11 of 3,000 were late | 3.19 |
