# Some segments of ADTS with inner ID3 tags played the sound of 0.4 s later

**Found by** an independent tester (a model) of clients and formats.

**Symptom.** In saved HLS audio, one of 40 segments was 0.42 s late.

**Cause.** The byte positions in ffmpeg's index omit the inner tags, so its seek lands within a frame.

**Fix.** If other bytes lie between two runs of frames, Go counts the frames up to the job, and ffmpeg gets the file from there without a seek.
The review finds such titles.

**Cost.** The probe walks the frame headers once more. Each job already read the file from its start.

**Test.** TestSeeksInADTSWithInnerTags.
