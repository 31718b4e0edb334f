# A still image or slides in Matroska were silent after 64 s

**Found by** an independent tester (a model) of media formats.

**Symptom.** `ffmpeg -i cover.png -i lecture.wav lecture.mkv` played silence from 64 s on, with status 200.

**Cause.** x264's look-ahead holds sparse frames, so the muxer writes them minutes after the audio of the same time. The search for audio
started at a video cue, stepped back by at most 64 s of cue time, and took "nothing found" for a gap.

**Fix.** `trackSearch` in internal/media/container/matroska/search.go. Cues only say where to start. After two misses the search steps back by
doubling byte distances until it meets a block of its own track at or before the start, and bisects on that track's timestamps. It goes
forward until the track's own blocks have passed the end, or up to `Track.EndOffset`, which the probe records from the scan that it already made.

For long gaps, see [displaced audio](matroska-displaced-audio.md).

**Rejected.** Looking for delayed audio after the last cue: ffmpeg writes the last 10 s of video after it. Sampling the file for displaced
audio: a run of audio is about 2% of the bytes, so samples miss it.

**Cost.** None where the first or second cue finds the audio: those reads are as before. Otherwise about 2 log2(distance / 256 KiB) small
reads. The index gains the optional field `EndOffset`; without it, a search for the last frames reads to the end of the file.

**Tests.** TestSparseVideoPlaysAsASequentialDecode (cover, slides, Opus, FLAC, PCM, without cues), TestMatroskaAudioBesideLargeVideo,
TestStillImageIsFoundWithoutReadingTheAudioAfterIt.
