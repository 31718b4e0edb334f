# Damage within a frame reached the viewer

**Found by** the developers (models) of originals and of the damage checks, who recorded it as a limit.

**Symptom.** A plain file with overwritten bytes inside a frame plays with status 200 as an original, and did so as Motion JPEG in any rendition.

**Measured** with ffmpeg 5.1, 30 seeded trials each, in the middle of a random frame:

| Source | One flipped bit | Up to 512 random bytes |
|---|---|---|
| Motion JPEG, 320x240 | 5 logged, 25 silent | 30 logged, of which 4 as a decoding error |
| H.264 with CABAC, 720p | 30 reported | 30 reported |

**Fixed for Motion JPEG and AAC.** The JPEG decoder logs an incomplete scan, and outputs the frame as valid. A job now takes those messages for damage.
A copied AAC frame must [parse](../aac-layouts.md). A capture with a few incomplete JPEG pictures now has segments that answer `source_damaged`, as with other codecs.

**No fix exists** for the silent flips. They yield another valid picture, and a plain file has no checksum. Encrypted sources authenticate every byte.

**Open for copied video.** Only a decode finds this damage. That took 0.67 s of CPU time for the 2 s of H.264 above, whose remux and delivery take
[about 5 ms](../../docs/performance.md#originals). Originals would then cost nearly as much as encodes. The parser of macroblocks covers only the start of CABAC I frames,
and extending it to all frames is most of a decoder for each of four codecs. HEVC on a worker without `playhead-encoder` is [unchanged](incomplete-hevc-pictures-stored.md) too.

**Tests.** `TestDamagedFramesAreRefused`, and `TestDamageWithinAFrameIsNotCopied`, which is expected to fail.
