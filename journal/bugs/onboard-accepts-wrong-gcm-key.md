# `onboard` accepted a wrong AES key

- **Found by** the project's own journal (source-chunk-manifest.md).
- **Symptom:** for a title of three chunks, 97a6821 wrote a manifest with a wrong key and exited 0. With `--force`, that replaced
  a manifest with the right key.
- **Cause:** a key was checked only if a chunk had at most 0.5% of the title.
- **Fix:** the last chunk of every title is authenticated.
- **Cost:** one chunk of up to 64 MiB for each title of under 200 chunks; longer titles already paid that. The read limits of two
  tests in internal/source/onboard grew by exactly that chunk.
- **Test:** `TestDestructiveCommandsLoseNoTitleOrKey/onboard/unreadable/wrong_key` in e2e.

A copy of the archive that changes ETags still makes titles without `--portable` fail with `source_damaged`, which names the
remedy. No wrong bytes are served. On a running cluster with an S3 mock, the title answered 422, and played after `onboard --force`.
