# Joined MPEG recordings lost the audio after the last video frame of each part

**Found by** an independent tester (a model) of clients and formats.

**Symptom.** `cat` of two slide lectures of 30 s gave a title of 50 s, in which second 41 played second 51. Two stills of 20 s gave 20 s.

**Cause.** Only the video was searched for a restart of the clock, and the later part was shifted to the end of that stream. Two stills have no falling timestamp at all.

**Fix.** The later part is delayed until each of its streams has ended in the earlier one, if they would overlap by over 0.5 s. It starts at the first
header of any stream whose own clock falls. If a sample of the file lacks video, the audio is searched for restarts too. The review sees the changed duration.

**Cost.** Each restart reads 1 to 16 MiB around it, and sparse video doubles the 33 samples. Not measured.

**Test.** TestJoinedMPEGRecordingsKeepTheAudioAfterTheirVideo (five inputs).
