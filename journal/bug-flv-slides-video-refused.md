# Every video segment of slides in FLV answered source_damaged

**Found by** an independent tester (a model) of clients and formats.

**Symptom.** `ffmpeg -i slides.mp4 slides.flv` stores up to 50 s of audio before the first video tag. The title played only its audio.

**Cause.** FLV lists no streams, so ffmpeg's analysis must reach the first tag of a stream. Its limit came from that tag's timestamp, not from its offset.

**Fix.** In FLV, the analysis of encodes and of the probe's scans is limited by bytes alone: 4 MiB beyond the first tag of the stream.

**Cost.** An analysis can read 4 MiB instead of 1 s. Not measured. Nothing wrong was stored.

**Tests.** TestSparseVideoPlaysAsASequentialDecode, with video after the audio and audio after the video.
