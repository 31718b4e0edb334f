# Unchanged frames, and what else a job could save

## Where a job's time goes
`perf` on 720p runs from four 1080p clips at 5 Mbit/s, with Debian's static x264, on a loaded Ice Lake without performance counters.

| libavcodec | x264, resizer and Go | Of those: half-pel planes, loading macroblocks, CABAC | Largest function of the decoder, in its own profile |
|---|---|---|---|
| 45% | 37% | 5.3%, 2.3%, 4% | 10%: parsing a macroblock |

Three of the clips were rotated, and so spent another 10% in zscale and the transposition. In parts of six frames, the decoder has 76%, and opening x264 under 2%.
Pre-roll alone is about 37% CABAC, 23% deblocking and 20% motion compensation. **Footage did not become cheaper**: no option of either library is left.

## Repeating still pictures
A frame whose blocks of 16x16 samples all differ little from the last changed frame is neither resized nor encoded. Its output is a P slice of skipped
macroblocks. Every bin of that slice is the most probable one, so it is zeros and one final range. x264 never sees the frame, and later slices get a new `frame_num`.
A still picture passes through x264 again at each keyframe, and whenever its quantizer falls.

CPU time of a 720p run of 10 s over that of the earlier encoder. The variants of a clip shared one core, once each.

| Limit on a block's sum of differences | Text slides, 1 Mbit/s | Photos, 1 Mbit/s | Screen capture | Animation | A fade of 10 s |
|---|---|---|---|---|---|
| 0 | 1.00 | 0.91 | 0.84 | 1.00 | |
| 128 | 0.88 | 0.77 | 0.75 | 1.01 | 1.01, same bytes |
| **256** | 0.82 | 0.63 | 0.75 | 1.00, same bytes | 1.00, PSNR -0.005 dB |
| 512 | 0.71 | 0.60 | 0.75 | 1.00 | 0.92, **PSNR -0.31 dB** |

Even at 512, the still clips lost at most 0.02 dB and 0.00002 of SSIM, and their bytes changed by under 0.3%. No libvmaf was at hand.
Those averages missed that a dot or a thin line stays below the limit, so [single samples now have one too](encode-test.md).

Wrong guess: that slides decode to equal frames. An encoder with a target bit rate keeps refining them, so only 4 to 61% were equal.
Omitting the frames, as the prototype did, would have changed parts, joins and the frame checks.

Slides are 11% of the reference archive's load, so this saves about 3% of it. The simulator cannot tell which titles are still, and **its factor stays 1**.
With all costs at 0.97, 25 seeds gave a cold p99 of 2.14 instead of 2.25 s, and 49 instead of 74 late waits in 8 runs. At 0.9, 15 seeds gave 1.99 s and 24.

## What stands in the way
The longest waits are pre-roll, and that is libavcodec's H.264 decoder, whose kernels have 128 bits. An exact decoder with AVX-512 could deblock four macroblocks
and interpolate four rows at once. From the profile, I estimate 1.4 to 1.5 times the speed.
**That is not measured.** A draft of about 1,000 lines of C was deleted before it ran: the project keeps codecs in maintained libraries, and a bug there would be a wrong frame.
