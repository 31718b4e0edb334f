# A slide lecture in MPEG-TS or FLV had silent passages

**Found by** an independent tester (a model) of media formats.

**Symptom.** With a slide every 5 s and ffmpeg's defaults, late audio segments were silence with status 200.

**Cause.** ffmpeg seeks by the video, which x264 had delayed by minutes. Once the seek margin exceeded 60 s, an input that started late
counted as a gap.

**Fix.** `ListSeekingInputs` seeks further back until a frame precedes the time range, or it reads from the start. An input that starts
late now ends at its first frame: it used to be decoded to the end of the source.

The new test showed two more faults of the same cause, with a slide every 15 or 20 s:

- The gaps between slides counted as jumps of the clock and were removed, so 300 s lasted 46 or 240 s. A jump was rejected only if nearby
  packets of another stream lay inside it, and those were minutes away. `isPause` in internal/media/container/mpeg now follows the other
  streams in both directions: at a jump of the clock, they jump too. A first version looked only backwards, and missed program streams,
  where a reference picture is stored ahead of the audio.
- The video got no track. Its first packet is complete only when the second starts, after the 15 s that ffprobe analysed.

**Cost.** A segment in a real audio gap costs one more ffmpeg run for each factor of 4 by which the gap exceeds 64 s. Not timed.

**Test.** TestSparseVideoPlaysAsASequentialDecode: the TS, PS, FLV and NUT cases.
