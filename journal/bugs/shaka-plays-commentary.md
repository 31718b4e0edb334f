# Shaka played the commentary of a film with surround sound

**Found by** an independent tester (a model).

**Symptom.** With default AAC 5.1 and a stereo commentary, Shaka played the commentary, without an error.

**Cause.** Shaka drops the tracks with over two channels, sorts the others by their channels, and takes the first. `DEFAULT` counts only if none remains.
The group of copies came first, and its only stereo track was the commentary. By its code, a mono default loses to a stereo track in the same way.

**Fix.** The tracks of a group declare one channel count. Copies whose counts differ are listed only for `audio=original`, which the built-in player sets.
Mono is declared only if all tracks are mono. Listing the stereo group first would have kept surround for other players, but was not tried, because Shaka also selects by codec.

**Cost.** Other players get encoded stereo for such a title.

**Test.** `TestNoAudioTrackIsDeclaredCloserToStereoThanTheDefault`.
