# `rekey` covered only one of the two locations

- **Found by** an independent tester (a model) of sources.
- **Symptom:** `rekey manifests` exited 0 while titles in the source needed the old key. `rekey archive` took age chunks for
  single titles.
- **Cause:** it opened one store, and the cluster reads two.
- **Fix:** `rekey SOURCE --manifests LOCATION` walks both, and takes chunk names from the manifests. It fails if the source holds
  the first chunk of no manifest, which shows a tree of manifests given alone. Without `--manifests` it also fails a directory
  without a manifest that has two numbered files of random bytes, which shows a source given alone.
- **Cost:** `rekey MANIFESTS` now exits 1. Each chunk directory is listed, and its manifest is read twice; not measured.
- **Test:** `TestDestructiveCommandsLoseNoTitleOrKey/rekey/unreadable/other_location` in e2e.

`TestOnboardedTitleSurvivesKeyRotationAndEndsWithItsChunks` relied on the old exit status, and now passes both locations.
