# An empty edit between two audio edits had sound

**Found by** the developers (models), in a test of dwell edits.

**Symptom.** In MP4 audio with several edits, a gap of 2.9 s had sound at full level.

**Cause.** Such a track is left to ffmpeg, whose demuxer fills each empty edit after the first other one, and each dwell edit, with samples.

**Fix.** The probe records these ranges in `Audio.Gaps`, and a job mutes the frames that start in them. The review supersedes a stored title with one.

**Cost.** None for other titles. The bounds are exact to a packet, as those of the edits are. A track with over 4,096 edits is unchanged.

**Tests.** `TestAudioIsSilentBetweenItsEdits` (AAC, ALAC, PCM), `TestAudioGapFollowsALeadingEmptyEdit`.
