# FLV refused the segment before a damaged frame (partly open)

**Found by** the developers (models), as a cost of [counting concealed frames](threaded-decode-misses-damage.md).

**Symptom.** With 8 threads, segment 0 was refused because of a frame 240 ms after its end. With one thread it played.

**Cause.** Without an index, ffmpeg reads on, and frame threads decode packets after the job. Their log lines have no timestamp.

**Fix.** After a damaged frame from such an input, the job continues with one thread, whose result counts.

**Cost.** A segment with a damaged frame is decoded twice before its refusal.

**Open.** The filters need the next frame to end the segment, so damage in that frame still refuses it. No fix was tried.
`TestFLVSegmentDirectlyBeforeADamagedFramePlays` is expected to fail.

**Test.** `TestThreadedDecodeOfFLVIgnoresDamageAfterItsSegment`.
