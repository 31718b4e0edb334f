# `seal --force -` replaced a title with an empty one

- **Found by** an independent tester (a model) of suspected bugs from reading the code.
- **Symptom:** `cat missing.mp4 | playhead seal --force - film.mp4.age` exited 0.
- **Cause:** an age file could be empty.
- **Fix:** empty input is an error. A producer that fails after its first byte still looks like the end of the input, which
  docs/sources.md says.
- **Cost:** an empty file cannot be sealed.
- **Test:** `TestDestructiveCommandsLoseNoTitleOrKey/seal/unreadable/empty_input` in e2e.
