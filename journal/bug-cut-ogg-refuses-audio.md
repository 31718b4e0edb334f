# Ogg Theora that was cut within a GOP refused its audio

**Found by** an independent tester (a model) of clients. After `ffmpeg -ss 4.3 -i IN -c copy`, audio segments answered 422.

**Cause.** The muxer writes a negative granule position, which ffprobe reports as a start of 1e16 s. It overflowed into a negative `-analyzeduration`.

**Fix.** That duration is at least 1 s. The video already held its first frame with a valid timestamp.
The first second plays audio from before the cut, as a sequential decode does.

**Cost.** None.

**Test.** `TestOggThatWasCutWithinAGOPPlaysItsAudio`.

**Open.** A tester (a model) of the fix found that second 0.5 plays second 2.53 of the uncut file, instead of 4.8. The likely cause is that packets with negative
granule positions play from time 0. No fix was attempted. `TestCutOggPlaysNoAudioFromBeforeTheCut` is expected to fail.
