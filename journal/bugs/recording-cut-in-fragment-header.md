# Fragmented MP4 that ended in a fragment header was refused

**Found by** an independent tester (a model) of the clients.

**Symptom.** A recording that was interrupted within a `moof` box answered 422, although 28 of its 30 s were intact. With another recording appended, the title was refused or lacked the second one.

**Cause.** ffmpeg rejects a file with an incomplete `moof` or `sidx` box. The box parser skipped the declared size, and so the start of the appended file.

**Fix.** `hideIncompleteBox` turns that box into a `free` box for ffmpeg, unless an `mdat` box follows, which means that only its size is damaged. `containsFileStart` finds a file that starts within a box.

**Cost.** None measured: the probe of 375 MB with 300 fragments took 3.35 s, against 3.33 s, and read the same bytes.

**Test.** `TestRecordingThatEndsInAFragmentHeaderPlays`.
