# AVI with dropped frames showed earlier frames after a seek

**Found by** an independent tester (a model) of clients.

**Symptom.** With audio and a slide every 3.08 s, 13 of 20 segments showed the previous slide.

**Cause.** After a seek, ffmpeg counts some empty chunks twice. The packet with timestamp 154 got 230.

**Fix.** Seeks in the video of such a file read by the index (`-fflags +sortdts`), which has each packet's timestamp. That mode ends where the index does, so the probe checks
that it reaches the last packet. If not, it compares 64 seeks in both modes, and a difference makes jobs decode from the start. The review makes the same comparison.

**Cost.** Two more runs of ffprobe in the probe. For 10 s of 16 Mbit/s MPEG-4 with MP3, ffmpeg read 35 MB with 323 seeks instead of 24 MB with 5. Motion JPEG with PCM was unchanged.

**Test.** `TestAVIWithDroppedFramesKeepsItsTimesAfterASeek`.
