# `onboard` skipped the titles below a sealed title of the same name

- **Found by** an independent tester (a model) of the fixes to the source commands.
- **Symptom:** with a trailer `physics.playhead`, `physics/lecture1` got no manifest, and the exit status was 0.
- **Cause:** a directory with a manifest was not listed.
- **Fix:** it is listed up to its first chunk. Without one, its subdirectories are visited.
- **Cost:** one listing request for each skipped title.
- **Test:** `TestTitlesBelowASealedTitleAreOnboarded` in internal/source/onboard.
