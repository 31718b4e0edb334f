# An MP4 edit of duration 0 dropped its track

**Found by** an independent tester (a model) of media formats.

**Symptom.** The title had no video, or was refused.

**Cause.** ffmpeg 5.1 and 7.1 present no frame of such a track in a file without fragments.

**Fix.** The probe gives the edit the rest of its media, and ffmpeg reads the file with those four bytes replaced. The review sees the changed
streams.

**Cost.** None for other files.

**Tests.** TestEditOfDurationZeroPresentsTheRest.
