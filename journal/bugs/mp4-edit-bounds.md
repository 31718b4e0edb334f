# Frames and sound that an MP4 edit list had cut were served

**Found by** an independent tester (a model) of media formats.

**Symptom.** A video track whose edit ended at 10 s of 24 s showed its cut frames. After an empty edit, cut sound played, cut frames were in
the original, and the title was too long by the empty edit.

**Cause.** The index turns one edit into a shift. That suffices where all tracks are cut at the ends of the title, but nothing clipped a track
whose edit starts or ends within it.

**Fix.** The probe ends each stream with its edit list, and sets `Stream.IsCut` if the index has hidden packets within the title's time. For such a stream,
a video job asks for the nearest presented frames, the filters trim to the stream's bounds, and nothing is copied. Packets cannot be left
out instead, since presented B-frames refer to hidden ones.

**Cost.** A title with such a track has no original, or no copied audio. Other titles keep their description and filters.

**Tests.** TestEditListHidesFrames (H.264, HEVC, MPEG-4), TestEditListHidesAudio (AAC, ALAC, PCM).
