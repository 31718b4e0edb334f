# The speed of exact pre-roll decoding

## Problem
The longest cold waits decode up to 250 frames of 1080p H.264 that nobody sees: see [long-preroll](long-preroll.md). The 80 reference frames among the
first 120 of the street clip take 480 to 880 ms on five single-core Zen 4 virtual machines.

## Options
A C program decoded those frames with each variant in turn, eight packets at a time, or with one process for each build on one core. Equal variants differed by up to 2.5%.

| Variant | Time on a loaded Zen 5 | On the virtual machines |
|---|---|---|
| Without huge pages, which were already on | 1.03 | 0.96-1.27, not interleaved |
| Prefetching the next macroblock rows of the picture and of 1 or 3 references, from `draw_horiz_band` | 0.97-0.99 | 0.99-1.05 |
| A pool of contiguous frames with a padded stride | 0.98-1.00 | 0.98-1.00 |
| Without error concealment | 0.97-1.00 | 0.99-1.01 |
| ffmpeg 9.0 from conda-forge instead of Debian's 5.1 | 0.98 | |
| Debian's source with profile-guided optimization; also for x86-64-v3 | 0.98; 0.97 | |
| That with CABAC in C instead of inline assembly | 1.11 | |
| Without deblocking, which is not exact | 0.74-0.76; animation 0.96 | 0.74-0.78 |

None was kept. The guess was that TLB and cache misses dominate on these machines. They do not: CABAC takes 42% of the samples, and deblocking over 20%.
Omitting the deblocking fails the [quality limits](cheaper-encodes.md#decoder).

## Omitting more frames
Frames with `nal_ref_idc` 0 that are not shown never reach the decoder. The reference B-frames of x264's default pyramid cannot join them: in the traced
slice headers, each is in the reference list of the next P-frame. Only the macroblocks show whether it is used, and parsing those is the CABAC time.

## The start of a job
Six frames from a keyframe take 100 to 130 ms at 720p, and over 80% of that is decoding, resizing and encoding them. The fixed cost is thus mostly two
keyframes. MP4 packets are decoded as they arrive. Matroska is scanned first, but its parts waited only 9 to 15 ms longer for their source at the median.
