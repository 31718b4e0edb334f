# AAC is silent after a change that its configuration omits (open)

**Found by** an independent tester (a model) who rechecked the fixes of format changes. 15d1f199 has it too.

**Symptom.** ADTS that changes its format was copied into a container with one configuration. After a change of the channels in FLV, or of the sample rate
in Matroska, the segments are silent or have the wrong pitch, with status 200. ffmpeg's own decode of these files is wrong too.

**Cause.** `RepairAudio` recovers the channels from the frames, but needs a packet index, which FLV lacks. No frame states its sample rate.

**No fix was attempted.** FLV would need a reader of its audio tags. The sample rate could be inferred from the distance of the timestamps.

**Test.** `TestAACPlaysAfterAChangeThatItsConfigurationOmits`, which is expected to fail.
