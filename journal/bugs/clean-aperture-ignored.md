# The clean aperture of MP4 was ignored

**Found by** an independent tester (a model) that rechecked the fixes for media formats.

**Symptom.** On a running cluster, a 400x220 picture whose `clap` box selects 320x180 was served whole, with its borders.

**Cause.** ffmpeg applies the box only from version 7.1 on, and the index disabled it so that all versions agree.

**Fix.** The probe turns the box into the same crop as for Matroska, and hides it from ffmpeg also where ffmpeg demultiplexes.
A box that exceeds the picture has no effect. The review compares the crops.

**Cost.** A cropped title has no original, as in Matroska.

**Test.** TestCleanApertureIsApplied (five inputs, with ffmpeg 5.1 and 7.1).
