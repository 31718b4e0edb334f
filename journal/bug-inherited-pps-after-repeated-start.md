# Wrong frames after a parameter set in a source whose start repeats its sets (open)

- **Found by** a review (by a model) of the documents, which listed it as a limit.
- **Symptom:** in FLV of over 40 MB, the first two keyframes had parameter sets, and a later PPS was sent once. 10 s after the probe, a seek past it had status 200 and
  15.3 dB, in 2 of 2 runs and on 97a6821. With sets in only the first of those keyframes it had 52.9 dB.
- **Cause,** from reading the code: `sampleUnindexedSets` takes a second keyframe with its own sets as evidence for all keyframes, and requests no audit.
  Only in MPEG-TS does a job examine the keyframes that it reads.
- **No fix was tried.** An audit of every such source would read it whole on its first play.
- **Test:** none.
