# Ogg Theora that was cut within a GOP refused its audio

**Found by** an independent tester (a model) of clients. After `ffmpeg -ss 4.3 -i IN -c copy`, audio segments answered 422.

**Cause.** The muxer writes a negative granule position, which ffprobe reports as a start of 1e16 s. It overflowed into a negative `-analyzeduration`.

A tester (a model) of the first fix, which only bounded that duration, found that second 0.5 played second 2.53 of the uncut file, instead of 4.8.
ffmpeg times the first page of Vorbis and FLAC from 0. With Opus, the duration still overflowed.

**Fix.** The probe starts all streams of such a file at the cut, and stores how many first frames to move before it.
The video holds its first frame with a valid timestamp, which is the keyframe after the cut.
Opus whose first page ends before the cut is refused, because ffmpeg 5.1 cannot demultiplex it.

**Cost.** One read of 282 bytes for each audio stream of such a file.

**Open.** A model found that refusal of Opus with a cut at 4.3 s. The probe reports a negative duration. No fix was tried.
`TestCutOggWhoseFirstOpusPagePrecedesTheCutPlays` is expected to fail.

**Test.** `TestOggThatWasCutWithinAGOPPlaysItsAudio`, `TestCutOggPlaysNoAudioFromBeforeTheCut`.
