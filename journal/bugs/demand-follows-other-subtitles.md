# Demand named the subtitles of other viewers

- **Found by** an independent tester (a model).
- **Symptom:** after a subtitle file was removed, its viewers' whole demand answered 400. After one was added, their demand could name another language.
- **Cause:** a statement names a track but no version, and the gateway took the latest files.
- **Options:** a version in the statement helps no existing client. Ignoring an unknown track leaves the subtitles undemanded, and the wrong language unfixed.
- **Fix:** a session keeps the subtitle version of its last subtitle request or statement, until it loads a multivariant playlist. A new session, as after a failover,
  gets the current files, or the latest that had the track. If it guesses wrongly, its first subtitle request corrects that.
- **Tests:** `TestDemandKeepsTheSubtitlesOfItsSession`, `TestDemandOfANewSessionCanNameRemovedSubtitles`.
