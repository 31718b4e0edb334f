# `seal` hid a directory of titles

- **Found by** a tester (a model) of the operator's tools.
- **Symptom:** after `playhead seal film.mp4 talks.playhead`, the titles in `talks/` were missing from lists, searches and jobs. The exit status was 0.
- **Cause:** nodes take `NAME` beside `NAME.playhead` for chunks, and `seal` did not look at its content.
- **Fix:** `seal` refuses a new manifest whose directory has a title at any depth, other than INPUT. `--force` does not override that.
- **Left:** `manifest` and `onboard` adopt a directory that the operator has named as one of chunks, and hide any title in it.
- **Test:** `TestSealRefusesAManifestThatHidesOtherTitles`.
