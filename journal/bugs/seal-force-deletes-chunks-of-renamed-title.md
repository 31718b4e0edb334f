# `seal --force` deleted the chunks of a renamed title

- **Found by** an independent tester (a model) of sources.
- **Symptom:** after `mv film.playhead film-1962.playhead`, sealing a new `film.playhead` made the renamed title answer 404.
- **Cause:** it deleted every `playhead-*.age` in the chunk directory.
- **Fix:** it deletes only those that the replaced manifest lists, and names the others. Without an identity that opens that
  manifest, it keeps all.
- **Cost:** chunks of killed runs, of `--keep-chunks` and of `--recipient` alone are left to the operator.
- **Test:** `TestDestructiveCommandsLoseNoTitleOrKey/seal/unreadable/renamed_title` in e2e.

`TestResealingLeavesNoChunkUnderTheOldKey` expected the deletion of unlisted chunks. It now expects that they are named, removes
them, and makes the same checks.
