# AVI with B-frames and dropped frames played one gap late

**Found by** an independent tester (a model) of clients. 97a6821 has it too.

**Symptom.** In MPEG-4 with a slide every 3.08 s, 19 of 20 segments showed the previous slide. The file has one keyframe, so this is not
[the shift after a seek](avi-dropped-frames-shift.md).

**Cause.** AVI has no PTS, so ffmpeg gives a frame the DTS of the packet that flushes it from the reorder buffer. An encoder starts its DTS early by the
duration of its first `ReorderDepth` frames, and the muxer moves that start to 0. The probe subtracted nominal frame durations instead.

**Fix.** `adoptSlideDelay` takes the delay from the first packets, if the next ones repeat it. A single gap is a late start, and stays. The last frames have no
timestamp, and keep the distance of the first. The review compares the delay.

**Failed attempt.** Giving each frame the DTS of its own packet made slides from x264 play late.

**Cost.** One more run of ffprobe, only if the first packets hold at most twice `ReorderDepth` frames.

**Test.** `TestReorderedAVISlidesKeepTheirTimes`.

## ASF, and H.264 in AVI with audio

**Found by** a tester (a model) of that fix, and the third row by a developer (a model).

| Source | Symptom | Cause | Fix |
|---|---|---|---|
| MPEG-1, 2 or 4 in ASF | Both streams started one slide late, and the last slide was lost or early | The probe took the delay only from H.264 | `adoptSlideDelay` covers these codecs |
| H.264 in AVI | The last two slides were 3 and 6 s early | The lookahead of x264 exceeds the muxer's interleave limit, so audio is written first, and the negative DTS are not shifted | `detectUnshiftedSlides` recognises the consecutive first chunks |
| H.264 in ASF | The audio was 6 s later than its slides | The muxer shifts all streams, but the probe subtracted the delay only from the video | `alignASFAudio` subtracts a delay of 200 ms or more from audio that starts that much later |

The review compares the delays. Sources at 25 fps keep their output, including an audio delay of 80 ms with H.264 in ASF.

**Test.** `TestReorderedSlidesWithoutPresentationTimesKeepTheirTimes` checks every frame, and the first 6 s of the audio.

**No fix is possible, so the title has a warning.** Each packet has the time of an earlier frame, so the times of the last `ReorderDepth` frames are not stored. They get the distance
of the first slides, or of one frame. `TestLastReorderedSlideKeepsAnIrregularTime` generates the same bytes from two times of the last slide, and checks that spacing.

## ASF at a constant low rate, and with 8 kHz audio

**Found by** a tester (a model) of the second fix.

| Source | Symptom | Cause | Fix |
|---|---|---|---|
| MPEG-2 or MPEG-4 at 5 fps or less | Both streams were one frame late, and the last frame was lost | `adoptSlideDelay` required over twice the nominal frame duration | For these codecs in ASF, 200 ms suffice. All audio gets the same shift, wherever it starts |
| H.264 at 5 fps with 8 kHz MP3 | The audio was 0.4 s late | The encoder's priming of 138 ms exceeded the tolerance of 100 ms | The tolerance also covers 1,200 samples |
| MPEG-2 at 1 fps or less | The last frame was lost, or replaced the one before it | The end of possibly interlaced video did not include a whole frame, and ffmpeg's guessed timestamp was below the limit for flushed frames | The end includes the frame, and the limit is at most 10 ms after the last packet |

**Cost.** The review gives such titles a new version.

**Tests.** `TestSlowReorderedASFPlaysAsASourceWithoutReordering`, `TestMPEG2SlidesEveryTwoSecondsInASFKeepTheirTimes`.

A delay under 200 ms first stayed, to keep the versions of ordinary ASF with B-frames. It is now always subtracted:
`TestReorderedASFAtAnOrdinaryRateShowsItsFirstFrameOnce`.
