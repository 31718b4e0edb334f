# A short stretch with a larger picture was reduced

**Found by** the developers (models), as a limit of resolution-ramp.md.

**Symptom.** On a running cluster, 30 s of 320x180 with 2 s of 1280x720 got only a rendition of 320x180. The frames were right, at that size.

**Cause.** The probe compared four evenly spaced keyframes.

**Fix.** Up to 32 MiB, the probe compares the headers of all keyframes, and decodes one for each that differs. In an MPEG stream a header must occur
twice, since one can be a transmission error. In a larger MP4 or Matroska file it adds the four keyframes or GOPs with most bytes.
The review sees the changed tracks.

A job that decodes a frame which the samples have missed stores nothing, and starts a new version. Its full probe compares all keyframes, and all frames of codecs
whose decoder cannot skip. Jobs of that version do not check again. In an MPEG stream, a second keyframe within 11 s must have the size: a tester (a model) flipped one bit
in 1 GB of MPEG-2, and the first form of this fix held that title for 40 s. The second crashed the worker if the size also changed the assumed colour matrix within a segment.

**Cost.** The probe reads all of a small source below 1080p whose keyframes state their size. For a missed stretch, the title's viewers get 410 once, its segments are
discarded, and it waits for the full probe: 40 s for 1 GB of MPEG-TS at 100 MB/s.

**Tests.** TestRenditionsFitAShortStretchWithALargerPicture (five inputs), TestLargerPictureBetweenTheSamplesStartsAFullProbe (three),
TestOneDamagedSequenceHeaderStartsNoFullProbe.
