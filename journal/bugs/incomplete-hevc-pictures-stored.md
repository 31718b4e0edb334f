# Incomplete HEVC pictures were stored

**Found by** a developer (a model) who tried whether the decoder can tell that [a seek has missed a parameter set](inherited-parameter-sets-second-attempt.md).

**Symptom.** After an unrepeated set between keyframes, a seek had status 200 and 5.1 dB. Of 15 changes of x265 options at 720p, 11 gave wrong frames,
2 gave `source_damaged` for an intact title, and 2 were invisible.

**Cause.** With the wrong sets, or after a flipped bit, a slice usually ends before its picture. ffmpeg's HEVC decoder has no error concealment, so it
outputs the rest of the buffer as it was, without an error. Its warnings are no substitute: one of the 11 logged none.

**Fix.** `playhead-encoder` writes 16 bytes into the last row of each HEVC buffer, and reports a frame that still has them as damaged.
If the keyframe has no sets of its own, the job then waits for the audit of the keyframes, and starts that of every packet. It waits for the latter up to 128 MiB.
12 of those 13 changes now lead to a new version. On a cluster, the seek had 50.5 dB after 1.6 s in a title of 80 MiB.
In one of 200 MiB it answered `source_damaged` for 32 s first.

**Cost.** Intact titles wait for nothing and read no more: six segments of four titles took 0.76 to 1.84 s, against 0.88 to 1.79 s.
Two of six flipped bits now fail their segment, as in H.264. Such a title is read whole once, in the background.

**Still wrong.** A change that keeps the syntax valid, such as a chroma offset or a scaling matrix, leaves no evidence in the decoder. That holds for the titles of
`inherited_pps_before_audit`, `inherited_pps_between_keyframes` and `TestSeekPastAChangeInAMissingChunk`. At 128x96, no slice ended early.
Originals are not decoded, and a worker without `playhead-encoder` does not see the marker.
H.264 needed no fix: its five changes that broke the syntax gave right frames.

**Test.** `TestIncompleteHEVCPictureWaitsForTheAudits`.
