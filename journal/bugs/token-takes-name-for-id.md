# `token` takes a top-level name with `~2F` for an ID

- **Found by** the project's own journal (purge-and-restore.md).
- **Symptom:** `playhead token a~2Fb.mp4` covers `a/b.mp4`, not the file `a~2Fb.mp4`. With `./a~2Fb.mp4` it covers that file.
- **Cause:** the text is both a path and an ID, and `token` contacts no cluster.
- **Fix:** none is possible that keeps the documented use. A token covers one title, and refusing the text would stop every
  backend that passes the ID of a title in a directory. docs/operations.md states the rule, and `./` or `--ids` is exact.
- **Cost:** none.
- **Test:** `TestArgumentNeverSelectsAnotherTitle` in cmd/playhead covers both exact forms.
