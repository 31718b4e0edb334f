# A subtitle file cost an indexed title the index of its subtitles

- **Found by** two independent testers (models).
- **Symptoms:** a seek in embedded subtitles read 449 MB instead of 67 MB. Beside MPEG-TS with a jump, the subtitle playlist had 81 of 83 segments, and `warm` never ended.
- **Cause:** the version that supplies changed subtitles was probed from scratch, by samples, and no pass ever read it.
- **Fix:**
  - It copies the manifest in effect and the pages of its parent, and replaces only the tracks of subtitle files.
  - If the parent is indexed later, jobs for embedded tracks use the parent's manifest.
  - A gateway ends a stored subtitle version whose duration differs from that of its indexed parent.
  - Evidence against the copied probe ends the parent. Otherwise each generation would copy it again.
- **Not chosen:** serving embedded tracks from the parent's segments mixes in the stale cues of c36299b.
- **Cost:** a subtitle edit reads the parent's index pages from the store, instead of the source. No key changes.
- **Tests:** `TestKnownLifecyclesKeepTheInvariants/subtitle_version_of_an_indexed_one`, `TestEmbeddedSubtitlesUseTheIndexThatTheParentGetsLater`,
  `TestIndexedTitlesOfAnEarlierReleaseKeepTheirVersionsAndIndexes`.
