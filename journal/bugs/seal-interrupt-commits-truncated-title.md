# Ctrl-C on a pipeline made `seal` commit half of a title

- **Found by** an independent tester (a model) of sources.
- **Symptom:** in 22 to 28 of 100 interrupted runs, the title was replaced, with exit 0.
- **Cause:** the producer's death gave EOF before the signal was handled, and the rename ignored the context.
- **Fix:** `seal` waits 250 ms after the end of standard input, and the context is checked just before the commit. A run that
  fails before its commit deletes its own chunks.
- **Cost:** 250 ms for each run that reads standard input.
- **Test:** `TestDestructiveCommandsLoseNoTitleOrKey/seal/interrupted/signal_and_EOF` in e2e.
