# A subtitle file that was archived at the first play never got a track

- **Found by** an independent tester (a model) of sources.
- **Symptom:** no track after its restore, nor after a restart.
- **Cause:** the revision of the subtitle files held only ETags, which a restore keeps.
- **Fix:** a revision gets a suffix while files are archived, so a restore gives a subtitle version. Gateways prefer stored tracks
  of the revision without that suffix, so archiving a file removes no track.
- **Cost:** a GET of one byte instead of a HEAD. A title that an earlier release probed needs a purge. So does one whose file
  failed with `wrong_key` or `AccessDenied` on the worker alone, which gateways cannot see.
- **Test:** `TestSubtitleFileHasATrackOnceItWasRestored` in e2e.
