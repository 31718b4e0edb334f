# Stereo in a surround stream played 8 to 11 dB too quietly

**Found by** an independent tester (a model) of the audio fixes.

**Symptom.** A stereo programme in 8 channels of AAC was 10.7 dB too quiet, and in 6 channels of DVD LPCM 7.7 dB.

**Cause.** Its header is that of an ordinary film, whose downmix is scaled so that it cannot clip. Only the samples differ.

**Fix.** The probe decodes such a stream until a channel after the first two exceeds -66 dBFS. If none does, and left or right
reaches -40 dBFS, the stream gets the unity mix and the [limiter](../audio-limiter.md) of masters. A probe that reads every packet decodes the
whole stream. Another decodes six ranges of 5 s, starting with the head, where most films end the search.

| Option | Result |
|---|---|
| Unity gains for all surround | Every film would get a new version and another loudness |
| Only in the index pass | A title that is not indexed would stay quiet, and change its version later |
| Mix only the first two channels | A sample cannot prove that the others stay silent. Their sound would be lost |
| **Samples choose between two mixes that both keep every channel** | Chosen. Sampling had been rejected because a later channel would clip, which the limiter now prevents |

**Cost.** One ffmpeg process in the probe for each surround stream, or up to six. [Measured](../access-test.md#stereo-in-surround), that added 0.1 to 0.3 s to the first play of a 5.1 film that is not indexed. An index pass reads a title a second time if its other channels
are silent. A stream that uses them even once, as for a line-up tone, is surround. If the samples missed that, indexing gives the title a new version.

**Without a launch.** In MP4 and Matroska, the resident encoder first decodes 1 s at each of the six positions, and sound in the third channel ends the search. Only a stream
without any launches ffmpeg. The first version took the mean of all later channels, and found surround in stereo: in that decoder's strict mode, the front pair of 7.1 AAC seems to become later channels.

| Probe of 80 s at 11 Mbit/s, seconds, six runs on a loaded machine | Before | After |
|---|---|---|
| AC-3 in Matroska | 0.69-0.81 | 0.42-0.64 |
| DTS in Matroska, silent for 10 s | 0.90-1.14 | 0.41-0.60 |
| AC-3 in MP4, silent for 40 s | 0.72-1.06 | 0.21-0.35 |
| Only stereo in AC-3 | 1.22-1.55 | 1.43-1.77 |

**Tests.** TestOnlyUnusedSurroundChannelsCostNoLevel and TestProbeOfSurroundSoundLaunchesNoFFmpeg.
