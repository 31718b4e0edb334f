# Every video segment of slides in FLV answered source_damaged

**Found by** an independent tester (a model) of clients and formats.

**Symptom.** `ffmpeg -i slides.mp4 slides.flv` stores up to 50 s of audio before the first video tag. The title played only its audio.
For the same cause, audio that started after 17 s was cut off at the end of the video.

**Cause.** FLV lists no streams, so ffmpeg's analysis must reach the first tag of a stream. Its limit came from that tag's timestamp, not from its offset.

**Fix.** If a stream's first tag follows 0.5 s of the other, the analysis of encodes and of the probe's scans ends 32 KiB after that tag.
A first version analysed 4 MiB of every FLV file. That hid damage, which the demuxer then reported before the first frame.

**Cost.** None. The review sees a changed duration.

**Tests.** TestSparseVideoPlaysAsASequentialDecode, with video after the audio and audio after the video, and TestLateFLVAudioOutlastsTheVideo.
