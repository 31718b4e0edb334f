# `rekey` took an unreadable directory for empty

- **Found by** an independent tester (a model) of sources.
- **Symptom:** `rekey` exited 0, and the titles in a directory that its account could not list were lost with the old key.
- **Cause:** the listing dropped permission errors, and every entry whose `lstat` failed.
- **Fix:** `rekey`, `onboard` and `manifest` use a strict listing (`objectstore.OpenStrict`), which yields each entry that it
  cannot inspect with its error. Only `lost+found` is exempt. `--exclude` names paths that hold no title.
- **Cost:** one `open` and `statx` for each directory; not measured.
- **Test:** `TestDestructiveCommandsLoseNoTitleOrKey/rekey/unreadable/paths` in e2e. `onboard` has the same case.
