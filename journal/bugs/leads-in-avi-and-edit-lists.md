# Three faults of a seek or an edit list

**Found by** an independent tester (a model) that rechecked the fixes for media formats. It saw each once, and the tests below repeat them.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Yamaha ADPCM in AVI or Matroska differed after a seek | The codec has no block header that restores its state | Such codecs are decoded from the start | TestADPCMWithoutBlockHeadersMatchesASequentialDecode |
| An MP4 track played the frames and sound that a final empty edit hides | The end was the sum of all edits | It is the end of the last edit that presents media | TestFinalEmptyEditHidesTheRest |
| H.264 slides with B-frames in AVI at 1/20 fps played two slides late | The decoder's delay was counted in output frames of 1 s | It is counted in the file's frames | TestSlowReorderedSlidesInAVIKeepTheirTimes |

The review compares all three properties with the stored probe.

**Cost.** Each audio job for such ADPCM reads the source up to its position. Not measured.
