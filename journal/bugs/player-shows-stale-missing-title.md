# The player reported a missing title that had returned

- **Found by** a tester (a model) of the player, who removed a file during playback and copied it back 8 s later.
- **Symptom:** "No such title" when the buffer ended, 23 s after the file had returned.
- **Cause:** the player stored the error and stopped loading, and never checked it again.
- **Fix:** it requests the title again while the buffer lasts, and afterwards when the timeline of the title returns.
- **Cost:** one request every 1 to 2 s while a deleted title has buffered media.
- **Tests:** the two of a missing title in `recovery.test.js`.
