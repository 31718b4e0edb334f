# `index --force` ended the version of an intact title

- **Found by** two independent testers (models), in three scripts.
- **Symptom:** after an edit of a subtitle file, or a change of `--original-max-bitrate`, a forced pass gave `ok` and a new version. Viewers got 410, and warmed segments were encoded again.
- **Cause:** after the comparison had found equal output, the pass also compared the bytes of `EncoderData`, and took any difference for a chunk that had returned.
  Page numbers and the plans of refused tracks differ without any effect on a segment.
- **Fix:** only the comparison of the output decides. A returned chunk has its own evidence, `ErrGapFilled`. See [the design](../version-life-cycle.md).
- **Same mistake:** the rebuild of a missing index page compared the hash of all pages, which a subtitle edit or a lost chunk changes. It now compares the one page, and ends no version while a chunk is missing.
- **Changed test:** `TestAPassAfterARepairSupersedesTheDamagedVersion` stated the gap as other bytes of `EncoderData`. Its encoder now reports the filled gap, as the real one does. Its assertions are the same.
- **Cost:** none.
- **Tests:** `TestKnownLifecyclesKeepTheInvariants/forced_pass_after_a_subtitle_edit`, `TestMissingIndexPageEndsNoVersionAfterASubtitleEditOrTheLossOfAChunk`, and
  `TestIndexedTitlesOfAnEarlierReleaseKeepTheirVersionsAndIndexes` on data of 15d1f199.
