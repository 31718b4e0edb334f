# Retention withdrew the subtitles of a title that was playing

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A subtitle file was added after a title's first play. A viewer played with subtitles off for longer than the period of the retention policy,
or of `purge --unwatched-for`. Its subtitle URLs then answered 410.

**Cause.** Such subtitles have their own version, to which requests for video do not subscribe.

**Fix.** A version without video or audio, unless superseded, has the latest watch time of its title's versions.

**Cost.** The versions of outdated subtitle files also stay until their title is unwatched.

**Test.** `TestSubtitleVersionIsWatchedWithItsTitle`.
