# `manifest` accepted chunks in a shell pattern's order

- **Found by** an independent tester (a model) of the operator's tools, from reading.
- **Symptom:** `manifest film.playhead film/part-*` put `part-10` before `part-2`, and exited 0.
- **Cause:** given paths were trusted.
- **Fix:** it refuses paths that are sorted as text, but not by their numbers.
- **Cost:** a title whose chunks really have that order needs a JSON manifest.
- **Test:** `TestManifestRefusesChunksInTheOrderOfAPattern` in e2e.
