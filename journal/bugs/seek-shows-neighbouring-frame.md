# A seek in Chromium shows a neighbouring frame

- **Found by** the developers (models), in browser runs.
- **Symptom:** in an original with B-frames below 10 fps, the frame before or after the right one shows until the next is due. The plain source file seeks correctly.
- **Cause:** Chromium picks the frame by the sample durations. A segment's decode times must start at its first frame for hls.js, end at its last for
  Firefox, and never exceed a presentation time for ffmpeg. Reordered frames then cannot all have their true duration.
- **Failed attempts,** beside those in [original-replacements](../original-replacements.md). A proxy rewrote the segments of a running cluster. Each figure
  counts the wrong frames in 25 seeks with hls.js, at 1 and at 2 fps.

  | Timing | Chromium | Firefox | Other result |
  |---|---|---|---|
  | Unchanged | 15, 10 | 0, 0 | |
  | Short durations for the first three frames | 15, 7 | 5, 0 | Those seeks of Firefox did not end |
  | Decode times start two frames early | 3, 5 | 0, 0 | Impossible in the first segment. From its code, hls.js would shift a play that starts later |
  | True durations, in overlapping fragments where needed | 0, 0 | 5, 4 | Firefox did not reach the end at 1 fps |
  | True durations, in one fragment for each frame | 0, 0 | 0, 0 | Firefox stops at the end of the first segment at 1 fps |
  | Negative composition offsets | 0, 0 | 0, 0 | An earlier run showed that ffmpeg then plays all video two frames late |

  A stop, or a delay of up to 2 s throughout the title, is worse than one wrong frame after a seek.
- **Fix:** at first such video had no original. It now has true durations in overlapping track fragments of one `moof`, which ends with an empty
  one: see [original-codecs](../original-codecs.md#slides). On a cluster that c36299b had filled, the stored objects of such an original
  kept their bytes after the upgrade, also with `--original-digest-only`.
- **Test:** `TestSlowVideoWithBFramesKeepsTheDurationOfEachFrame`. The browser test requires the exact frame at 1 fps, with and without B-frames.
