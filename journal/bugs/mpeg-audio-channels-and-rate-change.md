# MPEG audio was silent after its channels and its sample rate changed at once

**Found by** an independent tester (a model) who rechecked the fixes of format changes. 15d1f199 has it too.

**Symptom.** MP3 or MP2 that goes from mono to stereo and to a higher rate, as concatenated files do, was silent to the end of the job, with status 200.
That lasted 1.6 to 4.6 s in titles of 14 and 25 s.

**Cause.** ffmpeg 5.1 labels the first frame at the new rate with the old one, so its timestamp is too late. The filter of [audio-sample-rate-change.md](audio-sample-rate-change.md)
corrects that from the frame before it. But the new channels restart the filter graph at that frame, and the new rate restarts it again at the next one.

**Fix.** A graph for MPEG audio holds its first frame until a second one arrives, so the second restart discards that frame.

Doing so only in the separate decoder failed: if the change lies in the pre-roll, the first process pads the whole span, and has the right number of packets.

**Cost.** One frame at such a change is silent. The audio segments of 35 titles with MP2 or MP3 and without a change kept their bytes. Stored segments keep their silence until a purge.

**Test.** `TestMPEGAudioFollowsAChangeOfBothChannelsAndSampleRate`.
