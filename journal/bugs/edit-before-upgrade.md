# An edit under the segments of 3212737 mixed two contents

**Found by** the developers (models), who had [recorded it as a limit](known-limits-of-upgrades.md).

**Symptom.** 3212737 encoded 6 s of an AVI file. Two frames were then edited, and the modification time was restored. After the upgrade, the title kept its version.

**Cause.** The entries of that release have no digest of the source, and the 32 samples are first taken after the upgrade.

**Fix.** For entries of a plain file without a digest, the review encodes its 24 video segments again, and compares the mean luma of each 8×8 cell of each frame.
A frame may match a neighbour. The edited title now gets a new version, and 27 unchanged ones that 3212737 had encoded rightly kept theirs, one of them after a `chmod`.

**Failed attempt.** A fixed limit. These are the largest differences between the 360p segments of 3212737 and of 68f1271, in 80×45 cells, for unchanged sources:

| Source | Difference, of 255 |
|---|---|
| Nine test patterns, including HDR, interlaced and variable-rate video | 8 to 14 |
| A cellular automaton | 99 |
| Noise | 139 |

The last two exceed the rendition's bit rate. So a difference of 32 or more counts only if it is also three times that between two new encodes with different settings.

**Cost.** Up to 24 encodes, or 48 for noise, once for each title of 3212737 in a directory. Viewers do not wait longer than the review's 2 s.

**Open.** The review misses an edit in other segments, in the audio or the chroma alone, or below those limits.
- A comparison of all segments costs as much as a new version, and would exceed the review's 15 minutes for a film. The change time cannot select the titles, because `chmod`, `mv` and `cp -p` move it too.
- No limit separates all edits from unchanged titles, because compression alone differs by up to 139.

`TestEditBeforeAnUpgradeSupersedesSegmentsWithoutDigests`, in which no review finds the edit, is expected to fail.

**Test.** `TestReviewOfASegmentWithoutADigestFindsAnEditedFrame`, `TestReviewMarksEntriesOfAPlainFileWithoutADigest`.

**Closed** by [deleting the reviews](../upgrades.md). Every title of 3212737 now gets a new version, so no segment is added beside the old ones. `TestEditBeforeAnUpgradeSupersedesSegmentsWithoutDigests` passes on a real store of that release.
