# An interrupted MXF file played frames and audio of other times

**Found by** an independent tester (a model) of media formats.

**Symptom.** Segment 9 showed frame 347 instead of 475, with status 200.

**Cause.** Without the index in the footer, ffmpeg seeks by the mean bit rate, and labels the position with the requested time.

**Fix.** If the file does not end with its random index pack, and its codec has no constant frame size, the probe sets `Stream.HasUnreliableSeeks`. Jobs and
the search for the end then read from the start.

**Failed attempt.** That alone left video with B-frames one frame late, since only the index has presentation times. Such frames are now timed by counting.

**Cost.** The probe reads the whole file, and a job everything before its segments, so a late seek in a file of several GB misses its deadline. Not timed.

**Test.** TestInterruptedMXFPlaysToItsLastPacket (MPEG-2, H.264, ProRes; without the footer, and without the last fifth).
