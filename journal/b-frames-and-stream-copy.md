# B-frames and stream copy

## B-frames
Noisy 1080p30 to 720p, `veryfast`, CRF 23, capped at 3 Mbit/s.

| | None | 3 in a pyramid |
|---|---|---|
| kbit/s, median of 15 segments | 2839 | 2332 (-18%) |
| SSIM | 0.9154 | 0.9157 |
| One thread | 885-1022 ms | 990-1217 ms (+12 to 19%) |
| Eight threads | 503 ms | 505 ms |

Reordering needs composition offsets, and each way of writing them is wrong for some player.

| Timestamps | ffmpeg | hls.js 1.7.5 in Chromium |
|---|---|---|
| Negative offsets (known beforehand) | Video 2 frames late | Exact |
| Positive offsets, decode times 2 frames early (known beforehand) | Exact | Timeline shifted |
| Positive offsets and an edit list in the init segment | Exact | 10 of 10 seeks show the exact frame |

The edit list looked like a complete solution and was the default at first. But only the browser applies it. hls.js still believes
that each segment starts 2 frames late, so a seek to 540.0 s fetched segment 269 before 270 and took 2.7-3.8 s on a small cluster.
A check of the displayed frame cannot see that.

Encoding is the scarce resource and the cold wait is the main figure, so B-frames are off. `--b-frames` turns them on. The choice is
read from the title's init segment, so workers with different settings never mix the two.

## Stream copy
Copying 2 s of 1080p H.264 takes 96-142 ms, nearly all of it process start, against about 1 s for an encode. It is not built:
- The copied segment had 1948 kB, and the 1080p rendition allows 1250 kB.
- Every segment must start with an IDR frame exactly on the 2 s grid. At 29.97 fps, a 60-frame GOP leaves that grid after 34 s.
- One init segment serves a rendition, so a title cannot mix copied and encoded segments.
- Sources nearly always have B-frames, with the problem above.

It would pay for an archive that was itself encoded for 2 s segments. originals.md later dropped the premise of one grid, and built it.
