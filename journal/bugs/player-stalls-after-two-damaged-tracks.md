# Open: the player can stall when an original and its subtitles are both damaged

- **Found by** a developer (a model), when "sees in the menus what plays" of `TestBrowserFindsResumesAndRecovers/viewer` failed in a full test run.
- **Symptom:** in 3 of 108 concurrent repetitions, the video stopped at 1.95 s of the 720p rendition, with no notice, and the menu showed no playing rendition.
  A further run, on an overloaded machine with a timeout of 9 s, had not started playing.
- **Cause:** not established. `handleHlsError` restarts loading for each of the two errors, and removes a level, while requests are in progress. That is the suspect.
- **No fix was tried.** A candidate is to start a new engine without the damaged tracks.
- **Test:** that one, unchanged. It is not marked as expected to fail, because it also covers the menus.
