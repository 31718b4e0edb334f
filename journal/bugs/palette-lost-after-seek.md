# Palette video in AVI was black after segment 0

**Found by** an independent tester (a model) of media formats.

**Symptom.** Every segment that needed a seek was black, with status 200.

**Cause.** The demuxer attaches a palette only to the packet at which it starts to apply, and a seek drops that packet.

**Fix.** The probe sets `Stream.HasUnreliableSeeks` for `pal8` in AVI, unless the codec is PNG, so jobs decode from the start.

**Rejected.** Feeding only the first palette: it can change at any frame.

**Cost.** A job reads everything before its segments, so a late seek in a file of several GB misses its deadline. Not timed.

**Test.** TestSeekKeepsThePalette, with a fixed and a changing palette.
