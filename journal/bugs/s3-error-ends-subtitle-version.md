# A passing error for a subtitle file removed its track

- **Found by** an independent tester (a model) of clients and connectors.
- **Symptom:** after four responses with 503 for an unchanged file, its viewers got 410, and new ones no track.
- **Cause:** every error counted as an unreadable file, and so as a change.
- **Fix:** only a permanent error or a refused permission does. Any other fails the look-up, so the last known revision stays.
- **Cost:** none.
- **Test:** `TestFailedReadOfASidecarIsNoChange` in internal/source/archive.
