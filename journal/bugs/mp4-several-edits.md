# MP4 video with several edits was refused, or played late

**Found by** an independent tester (a model) of the clients.

**Symptom.** Of an intact open-GOP HEVC movie from which passages were cut without an encode, 14 of 20 segments answered `source_damaged`. H.264 with B-frames showed whole edits 1 to 3 frames late.

**Cause.** Such a track had no index. ffmpeg's demuxer feeds all edits to one decoder, and positions them by decode times.

**Fix.** `mp4.EditedVideo` indexes the track, and a job decodes each edit separately. The review supersedes a stored title with reordered frames and several edits.
Audio stays with ffmpeg: in four edits of AAC and of PCM, it was at most 16 ms off. So does fragmented video, and a track with several sample descriptions or over 4,096 edits.

**Cost.** One more process for each cut in a job. Other titles are unaffected.

**Tests.** `TestSeveralEditsShowTheirFrames`. For the rate of an edit, see mp4-edit-rate-ignored.md.
