# A short stretch with a larger picture was reduced (partly open)

**Found by** the developers (models), as a limit of bug-resolution-ramp.md.

**Symptom.** On a running cluster, 30 s of 320x180 with 2 s of 1280x720 got only a rendition of 320x180. The frames were right, at that size.

**Cause.** The probe compared four evenly spaced keyframes.

**Fix.** Up to 32 MiB, the probe compares the headers of all keyframes, and decodes one for each that differs. In an MPEG stream a header must occur
twice, since one can be a transmission error. In a larger MP4 or Matroska file it adds the four keyframes or GOPs with most bytes.
The review sees the changed tracks.

**Open.** Above 32 MiB, a stretch between the samples is still reduced if the source has no index, or if its keyframes are not among the largest.

**Rejected.** A new version with a full probe as soon as a job decodes a larger frame. It would answer 410 to every viewer of the title, discard its
segments and hold it for a read of the whole source, to replace frames that are right at the resolution which the playlist declares.

**Cost.** The probe reads all of a small source below 1080p whose keyframes state their size. Not measured.

**Test.** TestRenditionsFitAShortStretchWithALargerPicture (five inputs).
