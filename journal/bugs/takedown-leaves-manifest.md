# The takedown left a title's keys in `--manifests`

- **Found by** an independent tester (a model) of sources.
- **Symptom:** after the documented steps, `NAME.playhead` remained in the separate tree, with the keys of the chunks.
- **Cause:** the first step named only the source. The cluster never writes to either location, so only the operator can delete
  it.
- **Fix:** that step now names the chunks, the subtitle files and the manifest in `--manifests`.
- **Cost:** none.
- **Test:** none for the text. `TestOnboardedTitleSurvivesKeyRotationAndEndsWithItsChunks` shows that the title is not served
  meanwhile.
