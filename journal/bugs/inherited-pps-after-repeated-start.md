# Wrong frames after a parameter set in a source whose start repeats its sets (partly open)

- **Found by** a review (by a model) of the documents, which listed it as a limit.
- **Symptom:** in FLV of over 40 MB, the first two keyframes had parameter sets, and a later PPS was sent once. 10 s after the probe, a seek past it had status 200 and
  15.3 dB, in 2 of 2 runs and on 97a6821. With sets in only the first of those keyframes it had 52.9 dB.
- **Cause:** `sampleUnindexedSets` took a second keyframe with its own sets as evidence for all keyframes, and requested no audit.
  Only in MPEG-TS does a job examine the keyframes that it reads.
- **Fix:** every sampled source without an index gets the background audit. Its seeks do not wait for it. The same run then had 52.9 dB.
  The audit keeps one of each run of equal keyframes, so that its memory does not grow with intra-only H.264.
- **Cost:** the first play of such a title reads it whole in the background, as it already did for one that does not repeat its sets.
  Without its pauses, the audit of about 70 MB in memory took 0.2 to 0.9 s in FLV, AVI, live Matroska, MPEG-PS and MXF (one run each, on loaded cores).
- **Open:** a seek before the end of the audit has wrong frames, until the audit supersedes the version. Neither remedy was built, since each delays the seeks of
  ordinary titles: a wait for the audit, or a second ffmpeg process in each job that copies its first keyframe.
- **Tests:** `TestAuditOfAnUnindexedSourceFindsAChangeAfterARepeatedStart`. `TestOrdinarySeekDoesNotWaitForTheAudit` now expects an audit of `repeated.flv`, and still no wait.
  `TestUnindexedSeekAfterARepeatedStartIsRightBeforeTheAudit` is expected to fail.

**Closed** by [the publish gate](../publish-gate.md): each job copies its first keyframe, and waits for a scan if that lacks its sets. `TestSeekPastAnUnreadKeyframeWithOtherSetsHasRightFrames` covers it.
