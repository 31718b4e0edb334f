# Known limits of media formats, tried again

**Found by** the developers (models), who had recorded each as a limit. Unless stated, each was tried on a running cluster with ffmpeg 5.1.

| Limit | Try | Result |
|---|---|---|
| Damaged MPEG-TS plays concealed frames | 40 packets dropped from 20 s of H.264 | 499 of 500 frames show the number of ffmpeg's sequential decode, in which 206 are damaged. That is the documented behaviour of a receiver |
| Audio clicks where two recordings were joined | Two MP2 transport streams of a sweep | The level drops for 14 ms, and for 16 ms in the sequential decode. It is the priming of the second recording |
| Subtitles in legacy encodings can be garbled | One short cue in each of six Windows code pages | All six were refused, with a warning that names the remedy. For 60 equal cues, see romanian-subtitles-read-as-portuguese.md |
| One cue point for two subtitles with the same start | `mkvinfo` on files of ffmpeg 5.1 and 7.1 | Does not occur: each subtitle has its own. TestSeekShowsTheLongerOfTwoSimultaneousSubtitles |
| A long Matroska subtitle without cue points is missing after a seek | A cue of 38 s across 130 MB, with a short one within it | See long-subtitle-without-cue-points.md |
| WMA is 77 to 93 ms off, varying between segments | Pulses in 300 s of WMA and WMV, nine segments each | Does not vary: the 16 ms between segments are their offsets on the AAC frame grid. Audio-only WMA is a constant 46 ms late, as its timestamps state |
| ASF from GStreamer is refused | `avenc_wmv2`, `avenc_wmav2` and `asfmux` | The file has its audio at 0 and its video at 1,000 h. See asf-from-gstreamer-refused.md |
| Variable-rate MPEG-PS differs from a sequential decode | 40 s with large and with small frames | Large: no frame differs. Small: 195 of 1,000 frames are off by up to 21, and 108 in the sequential decode. The file has no times for them: see program-stream-frames-without-timestamps.md |
| A seek in Chromium shows a neighbouring frame | Eight seeks in an original with B-frames at 2 fps | Four showed the previous frame. See seek-shows-neighbouring-frame.md |
| hls.js places segments of `--b-frames` two frames late | Four seeks at 25 fps | Each showed the right frame. Seeks to a segment boundary were not tried |
| Firefox draws a full-range original to a canvas as limited range | Grey 40, in a window of Firefox 153 under Xvfb, as an original in hls.js and as the plain source file | Both have 40 on the screen and 28 on a canvas. In limited range, and on Chromium's canvas, both have 40. So only the browser's canvas is at fault, and no viewer sees it |
| Skipped blocks in a still scene show an earlier frame | A still 720p picture in which only a frame number of 128x16 pixels changes | Did not occur: all 500 frames of both renditions had their own number |
| AVI files differ from their source | 16 video encodings with eight audio encodings, in 32 files, half of them without an index | 19 were exact. Nine are one frame late, as is a sequential decode: the muxer has inserted an empty chunk for the priming of MP3 or AAC. Four of Xvid with packed B-frames are within one frame of a sequential decode |

For the stores of earlier releases, see known-limits-of-upgrades.md.
For segments of two x264 versions in a browser, see mixed-x264-stops-firefox.md.

A tester's lead that H.264 with pauses in AVI and WMV, and AAC in a cut AVI file, differ from a sequential decode did not repeat: nine seeks in each of five
such files were within one frame and 0.1 s of it.

The differential tests passed 200 further seeds (7000 to 7199), and 100 each with sparse, poorly interleaved video and with edit lists.
At ba66f2e they passed the seeds 41000 to 41199, and 41000 to 41099 of both other kinds, without a failure or a skip.

## Open

Each has a row in the README, which names a test.

| Limit | Why it stays |
|---|---|
| Silence that an earlier release stored for a chunk that is now lost | The readable bytes do not hold the answer |
| Samples of a review miss a defect | A fix needs a read of the whole source. Not attempted |
| Displaced Matroska audio | [Narrowed](matroska-displaced-audio.md) |
| An orientation message before an open GOP | [Narrowed](open-gop-loses-orientation.md) |

## Further inputs

Each of the 16 reproductions of wrong answers in media formats was run with two other inputs, plain and sealed, on a real cluster. They have another codec
(such as HEVC, MPEG-2, MPEG-4, VP9, Opus, AC-3 or ALAC), container or size. All 64 matched the sequential decode, or the frame numbers, sweep or colour in the source.
