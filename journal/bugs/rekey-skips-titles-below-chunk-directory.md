# `rekey` skipped the titles below a chunk directory

- **Found by** an independent tester (a model) of sources.
- **Symptom:** with a trailer `physics.playhead`, the lectures in `physics/` stayed under the old key, and `rekey` exited 0.
- **Cause:** it pruned every directory beside a manifest of the same name, but titles there play by name.
- **Fix:** it enters every directory, and skips only the chunks that a manifest lists or that `seal` named.
- **Cost:** one listing for each chunked title; not measured.
- **Test:** `TestDestructiveCommandsLoseNoTitleOrKey/rekey/unreadable/unlisted_titles` in e2e.
