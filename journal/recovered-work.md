# The work that CI refused after 15d1f199

Two submissions after 15d1f199 failed CI. Their commits were lost, and only their sum remained, as uncommitted changes of 723 files.
It mixed fixes, speed work and features, and the next release was to have no features.

| Option | Result |
|---|---|
| Start from 15d1f199, and write the fixes again | Not chosen. It discards the peak's benchmark, the store's speed work and many fixes with their tests |
| Keep everything | Not chosen. The features add stored formats that would have to be kept for ever |
| **Commit the sum, and reverse the features hunk by hunk (chosen)** | abf16724 is the sum, and the next commit removes the features. Hunks with both kinds were edited by hand |

## What only abf16724 has

To restore one of these, start from `git diff NEXT abf16724`, where NEXT is the commit after abf16724. Their journal files remain, and describe that commit.

| Feature | Journal |
|---|---|
| Posters, thumbnails, storyboards and chapters | [previews](previews.md), [viewer-test](viewer-test.md) |
| The seek bar, `/embed/{id}`, `--embed-origins`, and the bundled player with its faster start, which was not separable from them | [player-start](player-start.md) |
| Burned-in PGS and VobSub, and cue positions | [burned-subtitles](burned-subtitles.md), [encode-test](encode-test.md) |
| A top rendition at the source's size | [source-size-rendition](source-size-rendition.md) |
| `store backup`, `check-backup`, `restore` and `up --from-backup` | [online-backup](online-backup.md), [online-backup-test](online-backup-test.md) |
| Players' reports of start-up and stalls; the log of late segments, `--late-threshold`, and stage times in `explain` | [viewer-experience](viewer-experience.md) |
| Measured bit rates and `LANGUAGE="und"` in playlists; the year of `playhead size` | Sections of playlist-attributes.md and sizing.md at abf16724 |

The log of late segments took `TestLateLinesAreRateLimitedAndCountTheOmittedOnes` with it, which had failed the first submission.
The stage histograms stay, because the peak's table is read from them.

abf16724 had also deleted documented commands of `playhead-bench`, to meet [a limit on lines](line-count.md). They are back, since scripts that follow the documents of 15d1f199 must keep working.

Other hashes that these journal files name, such as 74a6a5a5 and b7ecbe28, belong to the lost commits. Their figures were measured with the features.
