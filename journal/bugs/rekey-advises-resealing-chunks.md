# `rekey` without `--manifests` advised sealing chunks in place

- **Found by** a developer (a model), from a lead of an independent tester (a model).
- **Symptom:** for age files such as `film/part-00.age`, `rekey` exited with 1 and advised only `seal --force FILE FILE`.
- **Cause:** without the tree of manifests, a chunk looks like a title that is one age file. Other kinds of chunk already had their own error.
- **Fix:** without `--manifests`, the error of each such file says to pass it first, and that a chunk must not be sealed in place.
- **Cost:** none.
- **Test:** `TestRekeyWithoutManifestsReportsThatAnAgeFileMayBeAChunk` in internal/source/archive.
