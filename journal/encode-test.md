# An independent test of still pictures, source-size renditions and burned subtitles

A model that wrote none of these mechanisms ran `playhead up` on generated files, and compared the decoded output with the source.

## What broke: small changes to a still picture were lost
The detector limited only the sum of a block's differences, to 256. One sample cannot exceed that, and neither can a horizontal line with a contrast of 16.
A white pixel on black, and a line of `#eeeeee` on white, appeared at frame 20 of the source and of the earlier encoder's output, and now only with the next job, at frame 50.
PSNR and SSIM, which chose the limit, do not notice that. A decimal point at 14 pixels and a chroma change of 4x4 pixels were large enough.

A frame is now changed also if one sample differs by more than 8. Only blocks whose sum exceeds 8 need that comparison.
Frames whose packet has the size of a repeat, of 300 in a 720p encode of 1080p, in one run each:

| Limit for a sample | Text, 1 Mbit/s | Text, CRF 23 | A fractal, 1 Mbit/s |
|---|---|---|---|
| None | 190 | 261 | 216 |
| 16 | 189 | 253 | 216 |
| **8** | 178 | 243 | 216 |
| 4 | 138 | 235 | 181 |

16 would still lose the line. With 8, the encoder took 0.67 to 0.80 of the CPU time that it took without repeats, and 0.62 to 0.79 with no limit.
The machine was loaded, and those two ranges differ by less than its noise.

## What broke: positioned cues lost their text at the sides
The box of a WebVTT cue ends at the edge of the picture, and Chromium clips a cue whose `line` is a percentage instead of wrapping it. In a screenshot, the settings for
a `\move` from the edge showed nothing, "Exit sign" centered at 3% showed "Exit", and "Station entrance" at 90% lost two letters. Before positions, all were readable at the bottom.
A position is now moved inward by the estimated width of the longest line, and dropped if that exceeds the picture. My first estimate, 2% for each character,
still clipped capitals in a 4:3 picture, which now count 2.5%. It stays an estimate: a viewer's larger font can still be clipped. A WebVTT source keeps its own settings.

## Open: Matroska is slow next to an unreadable chunk
With 30 ms for each source request, an intact original next to a missing chunk took 3.3 to 5.7 s, and the refusal of its audio 4.9 to 5.9 s, with 270 to 450 requests each.
The originals took as long at `15d1f199`. With 7.5% of requests failing and 7.5% delayed by 1 s, they answered `busy` four times in a row, for 32 s.
My first guess was a hang. A goroutine dump showed the audio in `bisectTrack`, which reads the missing chunk again at each step. I did not trace the video.
A job that remembered a missing chunk would save those reads; that is not built.

## What held
| Area | Inputs | Result |
|---|---|---|
| Still pictures, after the fix | A cursor of 2x2 pixels, a fade of 5 levels a second, a pixel in only the first or last frame of a segment, a variable frame rate | No compared sample is more than 13 levels from the source, and in the fade 1 |
| Source-size rendition | PAL and NTSC at 4:3 and 16:9, 853x481, 642x362, 540x960, 500x500, 1000x200, 1440x900 | The right shape and frame count, at 41.6 dB or more |
| Upgrade | 13 titles stored by `c36299b` | The same versions, and the same bytes at 87 URLs |
| Burned subtitles, over a still picture and in seeks | PGS with two objects, palette updates, an acquisition point, and 12 s on screen; VobSub; 23.976 fps, a frame every 5 s, video that starts late, a cropped film | Each change at the frame of its time, also the first and last of a segment |
| Their access | Another title's token, none, a purge, unknown tracks | 403, 401, 410 and 404 |
| Chunks in that failing S3, in shuffled order | H.264 in MP4 and Matroska, ProRes, raw video | Originals decode to the source's frames |
| Missing, damaged and swapped chunks | The same, but only a missing one for H.264 in a large Matroska file | `source_damaged`, `busy`, the same bytes, or a replacement of the same frames. Repaired chunks play |

Not tested: the borders of parts, because my seeks on four workers gave no split segment, and subtitles from real discs.
