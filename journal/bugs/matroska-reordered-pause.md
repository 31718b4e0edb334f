# Matroska with B-frames across a pause showed another frame, and was silent

**Found by** an independent tester (a model) of media formats.

**Symptom.** In a screen recording without frames for over 60 s, the pause showed a frame from just before its last, and had no sound.

**Cause.** The scan for a time range ended at the first block of any track that lay 60 s after it. The P-frame after a pause is stored before
the B-frames and the audio that precede it.

**Fix.** Only a track's own blocks end its scan: see [bug-matroska-still-image-silence](matroska-still-image-silence.md). The same mistake
was in `FindExtentStart`, and in the readers of MPEG-2 video and LPCM in program streams, which now stop on their own packets too.

**Cost.** A job within a pause reads the audio up to the 16th frame after it, instead of 60 s. Not timed.

**Test.** TestSparseVideoPlaysAsASequentialDecode: the reordered pauses, the merged HEVC slides and the program streams.
