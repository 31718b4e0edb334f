# `rekey` skipped titles behind a directory link

- **Found by** an independent tester (a model) of suspected bugs from reading the code.
- **Symptom:** titles behind `films -> .volumes/v1` played, but stayed under the old key, and `rekey` exited 0.
- **Cause:** the walk omitted both links to directories and hidden directories.
- **Fix:** `objectstore.Traversal` follows each link to a hidden directory once. A link to a manifest stays a link, and its target
  is rewritten.
- **Cost:** not measured.
- **Test:** `TestDestructiveCommandsLoseNoTitleOrKey/rekey/unreadable/unlisted_titles` in e2e.
