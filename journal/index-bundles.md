# Index pages in compressed bundles

## Problem

An indexed archive keeps the records of every title for good. One hour of MP4 has 108,000 video and 169,000 audio samples, and its pages
took 1.85 MB: 5.6 TB for 3 million such titles, in 37 objects each. The aim was 500 kB, which is 14 bits a sample.

## Options

One hour of H.264 with B-frames at 29.97 fps and 3.6 Mbit/s, with AAC, muxed by ffmpeg. It is generated noise of varying contrast, not looped.
The manifest adds 20 kB to each row.

| Option | Bytes | Objects |
|---|---|---|
| Four varints a sample (c36299b) | 1,854,527 | 37 |
| zstd for each page | 955,290 | 37 |
| Columns and byte planes, with the tracks merged in file order | 527,284 | 22 |
| **The same, with audio pages that start where the video's do** | **325,715** | 15 |
| Pointers into the source's `moov` box | not built | |

A track alone must store the gap before each sample, which is the size of the other track's samples: each size was stored twice. Merged in file order,
the gap is 0. That needs pages that cover the same bytes. Pages of 8,192 samples span 273 s of video but 175 s of audio, so the alignment gains as much
as the merge. Pointers would cost a serial round trip to the source before each seek.

A bundle is a lossless codec below `LoadIndexPage`: jobs see the pages that they saw before, with the same digests, and the pages of earlier releases stay single objects.
A page that does not parse as canonical varints is stored raw, so the codec needs no knowledge of containers.

The key of a bundle is a hash of its bytes, seeded with the version. The manifest of an index pass therefore shares the bundles of the first probe,
and two probes never compete for a key. A collision fails the page's digest and supersedes the version, and the seed keeps it from recurring.

## Cost

On a loaded machine, packing that hour takes 33 ms, and unpacking the bundle of a seek 1.5 ms. The first version built a `Sample` for each packet and
checked each page by encoding it again: 49 ms. Wrong guess: zstd would dominate. It was 12%; the rest was copying.

At 60 fps the same footage would exceed 500 kB (estimated 530 kB), since a frame's size has about 14 bits of entropy.
