# Ogg Theora that was cut within a GOP refused its audio

**Found by** an independent tester (a model) of clients. After `ffmpeg -ss 4.3 -i IN -c copy`, audio segments answered 422.

**Cause.** The muxer writes a negative granule position, which ffprobe reports as a start of 1e16 s. It overflowed into a negative `-analyzeduration`.

A tester (a model) of the first fix, which only bounded that duration, found that second 0.5 played second 2.53 of the uncut file, instead of 4.8.
ffmpeg times the first page of Vorbis and FLAC from 0. With Opus, the duration still overflowed.

**Fix.** The probe starts all streams of such a file at the cut, and stores how many first frames to move before it.
The video holds its first frame with a valid timestamp, which is the keyframe after the cut.
ffmpeg cannot demultiplex an Opus page with a negative granule position: 97a6821 played such a title without audio, and the first fixes refused it, as a model found.
The manifest now has a patch for each such page, which sets its position to 0 and adjusts its CRC. This also covers files without video.

**Cost.** One read of 282 bytes for each Opus stream, and for each audio stream of such a file. A patch has 27 bytes for about a second before the cut.
The probe of any Ogg file walks its header pages.

**Test.** `TestOggThatWasCutWithinAGOPPlaysItsAudio`, `TestCutOggPlaysNoAudioFromBeforeTheCut`, `TestCutOggWhoseFirstOpusPagePrecedesTheCutPlays`.
On a cluster, three cuts with and without video played a sweep within 0.2 s, one of them after an upgrade from 97a6821.
