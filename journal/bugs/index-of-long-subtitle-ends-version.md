# A pass ended a version for facts that its jobs had awaited

- **Found by** a tester (a model), for a long Matroska subtitle. By reading, it predicted three more cases, and the test confirmed all.
- **Symptom:** `index` gave a new version whose segments had the same bytes.
- **Cause:** jobs of a sampled version take long cues, distant captions, displaced audio and inherited parameter sets from scans. The manifest never has them, so a complete probe differed.
- **Fix:** the comparison gives the stored probe those facts for which its jobs had to wait. For parameter sets, it runs the jobs' own scan of keyframe heads, so sets between keyframes still end the version.
  So does a long cue under trusted cue points, and any such fact in a version of c36299b whose audit was unfinished.
- **Not chosen:** ignoring these fields in every comparison keeps wrong segments in those three cases.
- **Cost:** a scan of the keyframe heads, only if the parameter sets differ. Without an index that reads every packet.
- **Test:** `TestIndexPassEndsAVersionOnlyForFactsThatItsJobsDidNotAwait`.
