# Known limits of media formats, tried again

**Found by** the developers (models), who had recorded each as a limit. Unless stated, each was tried on a running cluster with ffmpeg 5.1.

| Limit | Try | Result |
|---|---|---|
| Damaged MPEG-TS plays concealed frames | 40 packets dropped from 20 s of H.264 | 499 of 500 frames show the number of ffmpeg's sequential decode, in which 206 are damaged. That is the documented behaviour of a receiver |
| Audio clicks where two recordings were joined | Two MP2 transport streams of a sweep | The level drops for 14 ms, and for 16 ms in the sequential decode. It is the priming of the second recording |
| Subtitles in legacy encodings can be garbled | One short cue in each of six Windows code pages | All six were refused, with a warning that names the remedy. The rare misdetection was not repeated. Its bytes are valid in two encodings, so only a tag in the file name can decide |
| One cue point for two subtitles with the same start | `mkvinfo` on files of ffmpeg 5.1 and 7.1 | Does not occur: each subtitle has its own. TestSeekShowsTheLongerOfTwoSimultaneousSubtitles |
| A long Matroska subtitle without cue points is missing after a seek | A cue of 38 s across 130 MB, with a short one within it | See bug-long-subtitle-without-cue-points.md |

Not tried again: a neighbouring frame after a seek in Chromium, the shift of `--b-frames` in hls.js, full range on a canvas in Firefox, and skipped
blocks in a still scene. The first three are behaviours of players with right segments, and the last had 46 dB against the right frame.
For segments of two x264 versions in a browser, see bug-mixed-x264-stops-firefox.md.

A tester's lead that H.264 with pauses in AVI and WMV, and AAC in a cut AVI file, differ from a sequential decode did not repeat: nine seeks in each of five
such files were within one frame and 0.1 s of it.

The differential tests passed 200 further seeds (7000 to 7199), and 100 each with sparse, poorly interleaved video and with edit lists.
