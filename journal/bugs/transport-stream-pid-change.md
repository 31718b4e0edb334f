# After a new program map, the picture froze and the sound was silent

**Found by** an independent tester (a model) of media formats.

**Symptom.** An MPEG-TS that moved its streams to other PIDs or codecs held its last frame, with status 200.

**Cause.** Nothing read a program map after the first.

**Fix.** A map that both removes and adds a video or audio stream starts a passage (see timestamp-restart.md). The probe reads all maps up to 64
MiB, and otherwise bisects between 16 samples. A job of a sampled title checks each map that it reads. If one is new, it starts a new version, whose
probe reads all.

**Cost.** About 2 MB more in the probe of a 146 MB stream. For video that continues, see passage-within-gop-loses-video.md.

**Tests.** TestJoinedRecordingsPlayInOrder, TestPassageBetweenTwoSamplesNeedsAFullProbe.
