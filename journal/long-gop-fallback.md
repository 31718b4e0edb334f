# The fallback of a long-GOP original

## Problem
Renditions beside an original with long GOPs are [aligned](originals.md#long-gops-aligned-renditions-or-a-separate-playlist), so with 10 s GOPs one segment is five encodes.
When HEVC, VP9, AV1 and peaks over 8 Mbit/s gained originals, players that cannot play those stayed on aligned renditions. An independent tester (a model) measured
1.4 to 2.5 s for a cold seek, against 0.4 to 0.9 s at c36299b. The five encodes are five times the work, so no scheduling removes that.

## Renditions on the grid beside the original
A step down is then harmless. A step up fetches a segment that can overlap the playhead, and Chromium shows no frame from the end of the old data to the next keyframe.
My guess was that no player returns to another codec by itself, so that the grid would be safe beside those. Shaka does.

Longest gap between presented frames in seconds, with 10 s GOPs, warm titles and default settings, in single runs on a loaded machine. Each cell has two runs:
a link of 50 Mbit/s, and one of 1.5 Mbit/s that becomes fast at a seek.

| Original | Renditions | hls.js | Shaka | video.js |
|---|---|---|---|---|
| VP9, 2 Mbit/s | Grid | 0.1, 0.1 | **8.4**, 0.1 | 0.1, 0.1 |
| | Aligned | 0.3, 0.3 | 0.2, 0.2 | 0.2, 0.2 |
| H.264, 11 Mbit/s | Grid | 0.1, 0.1 | 0.3, **6.1** | 0.1, 0.1 |
| | Aligned | 0.8, 0.1 | 0.5, 0.2 | 0.2, 0.2 |
| H.264, 3 Mbit/s | Grid | 0.3, 0.1 | 0.2, 0.2 | 0.1, 0.2 |

video.js never left 360p, and hls.js never took the 11 Mbit/s beside the grid, so their cells show little.

## Options
| Option | Result |
|---|---|
| The grid beside the original | Freezes, as above |
| Renditions cut at both the grid and the original's keyframes | Not built: a step up still follows a segment that ends within a GOP |
| Refuse or redirect a step up that would overlap | Not built: a gateway cannot tell it from a seek, and a shared cache answers by URL |
| **The default playlist omits an original that a player may be unable to play, if its segments exceed 4.5 s** | Chosen. It is then the playlist of c36299b |

The cost is an encode for each viewer of such a title in a stock player, also one that could play the original. A page that knows better takes `all.m3u8`, as the built-in player does,
or states `max_bitrate`. Up to 4.5 s, an aligned segment usually needs two or three encodes with under 4.5 s of pre-roll. That limit is an estimate, not a measured optimum.

Seconds for the cold 720p segment of the default playlist at three positions, with 10 s GOPs of 720p, one worker with four slots on four cores, in three alternating runs:

| Source, on a loaded machine | c36299b | Aligned | Now |
|---|---|---|---|
| HEVC at 2.5 Mbit/s | 0.76-1.30 | 2.94-4.90 | 0.75-1.51 |
| H.264 at 14 Mbit/s | 1.06-2.12 | 4.65-6.75 | 1.25-1.71 |

## What stands in the way
H.264 up to 8 Mbit/s keeps its aligned renditions, as at c36299b: most viewers play that original, and omitting it would cost a core for each. A viewer on a slow link still waits
for a whole GOP there. Only a player that steps up at the original's keyframes could use the grid safely.

## Undone
Only abf16724 has this rule. A tester (a model) showed that it breaks the documented default playlist of 15d1f199. With x265's default of 250 frames between keyframes,
stored titles lost their original at the upgrade, even with every segment ready. Each stock player that could have played it then needed a core instead of a remux, and got at most 1080p.
That is worse than slow seeks for the players that lack the codec, which stay an open bug.
