# `seal` took a manifest or ciphertext for the title

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom:** `seal --force film.playhead.bak film.playhead` stored the manifest's JSON as the title, deleted all chunks and exited with 0. One of the
  title's chunks as INPUT deleted the others. An age file on standard input was encrypted twice, and `rekey` then saw only the outer key.
- **Cause:** manifests were recognized by name alone, and standard input was never examined.
- **Fix:** `seal` fails before it writes if the plaintext is an age file or a manifest, or if the replaced manifest lists INPUT among several chunks.
- **Rejected:** decrypting standard input. It is a feature, and a manifest there has no directory for its chunks.
- **Cost:** an input that starts with `{` is buffered up to 16 MiB. `rekey` does not find titles that an earlier release encrypted twice; they never played.
- **Test:** `TestDestructiveCommandsLoseNoTitleOrKey/seal/unreadable/part_of_the_output` and `.../sealed_pipe` in e2e.
