# `rekey` missed age files without `.age`

- **Found by** an independent tester (a model) of sources.
- **Symptom:** `rekey` exited 0, and `film.mp4`, an age file, gave `wrong_key` once the old key was removed.
- **Cause:** it selected files by name, while nodes recognize age files by content.
- **Fix:** it reads the first 4 KiB of every visible file that no manifest lists as a chunk.
- **Cost:** one request for each plain file, subtitle files included; not measured. An archived S3 object fails the run until it
  is restored or excluded.
- **Test:** `TestDestructiveCommandsLoseNoTitleOrKey/rekey/unreadable/age_files` in e2e.
