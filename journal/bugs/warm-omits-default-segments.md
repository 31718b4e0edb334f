# `warm` omitted segments of the default playlist

- **Found by** a tester (a model) of the operator's tools, on real processes.
- **Symptom:** after `warm --from 15 --to 25` beside an original with 10 s GOPs, both aligned segments of that range were missing. After `warm` of a rotated title, all that Safari gets were.
- **Cause:** the range was rounded to the 2 s grid, although an aligned segment needs every source of its cut. The list of default tracks omitted the playlist of Apple's players.
- **Fix:** the range covers the cuts of its first and last aligned segment. The playlists and `warm` share one rule for Apple's players.
- **Cost:** up to one more GOP at each end of a range, and all renditions of a rotated title.
- **Tests:** `TestWarmJobCoversTheAlignedSegmentsOfItsRange`, and the case "rotated" of `TestDefaultEncodesServeThePlayersThatGetNoOriginal`.
