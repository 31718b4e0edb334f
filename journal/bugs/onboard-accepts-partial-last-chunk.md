# `onboard` took a half-copied chunk for the last one

- **Found by** an independent tester (a model) of sources.
- **Symptom:** it wrote a manifest of 4 of 10 chunks, which no later run replaced. The intact title answered 422.
- **Cause:** any other size counted as proof of the end.
- **Fix:** it authenticates the last 64 KiB of an age title, or the last GCM chunk. `--check-keys` replaces a manifest of which a chunk has grown.
- **Cost:** up to 64 KiB more for each age title. For GCM, see [the wrong key](onboard-accepts-wrong-gcm-key.md).
- **Test:** `TestDestructiveCommandsLoseNoTitleOrKey/onboard/interrupted/copy` in e2e. `TestManifestOfAPartialCopyIsReplaced` in
  internal/source/onboard.
