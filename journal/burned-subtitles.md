# Burned-in PGS and VobSub

Only abf16724 has this feature: see [recovered-work](recovered-work.md).

HLS players show no bitmap subtitles, so these streams had only a warning, even if forced.

## How to draw them
| Option | Result |
|---|---|
| Character recognition | Not tried. It gives wrong text |
| Decoders in Go | Not tried. About 200 lines that repeat libavcodec |
| One ffmpeg with a second input | Not tried. It loses the resident encoder, and its subtitle frames depend on the order in which it reads the inputs |
| **Render, then overlay (chosen)** | ffmpeg turns the needed packets into one PNG for each change. The usual encode reads those with the `movie` filter: from a pipe, or in the resident encoder from a `data:` URL. A job without a subtitle skips both |

NUT has no tag for QuickTime RLE or QOI in ffmpeg 5.1. ffmpeg gives several subtitle frames one timestamp, which `-xerror` rejects, so the filter separates them by 1 µs.

CPU seconds for a single segment of synthetic 1920x800 H.264 that shows a 1920x1080 PGS subtitle, with one thread. Three alternating runs of three segments, on shared cores:

| Rendition | Plain | Burned |
|---|---|---|
| 720p | 0.46 to 0.55 | 0.86 to 1.01 |
| 1080p | 0.92 to 1.03 | 1.49 to 1.62 |

The difference holds a launch of ffmpeg, the PNGs, a blend of the whole frame, and swscale instead of the resident encoder's own resizer. Their
shares are not measured. The scheduler learns the sum through the title's cost factor. Decoding in the resident encoder and blending only the subtitle's rectangle would remove most of it.

## Which packets
A PGS block has no duration. It lasts until the next, and can show an object of an earlier display set. The search for text cues relies on durations,
so a bitmap track asks for *the last block before a time*, and repeats that until it has an epoch start or an acquisition point.

| The title | That block comes from |
|---|---|
| Was read whole | An index page with every block |
| Has a cue point for each block | The cue points |
| Neither | A search of 32 MiB. If that finds none, the publish gate waits for a scan, which records each block whose successor is further away |

Listing every block in the manifest would have added about 3,000 records for each track to what every job decodes.

## Names
The ordinal of a video track had room for 20 bitmap tracks times three renditions. The manifest lists only the streams, and the burned tracks are derived,
so schedulers, stores and caches needed no new concept, and a stored version can gain them.

MPEG-PS, M2TS, MP4, and `.sup` and `.idx` files still get a warning. The first two would need an index of their subtitle packets, and the palette of a VOB is in another file.
