# AAC was silent after a change that its configuration omits

**Found by** an independent tester (a model) who rechecked the fixes of format changes. 15d1f199 has it too.

**Symptom.** ADTS that changes its format was copied into a container with one configuration. After a change of the channels in FLV, or of the sample rate
in Matroska, the segments are silent or have the wrong pitch, with status 200. ffmpeg's own decode of these files is wrong too.

**Cause.** `RepairAudio` recovers the channels from the frames, but needs a packet index, which FLV lacks. No frame states its sample rate.

**Fix for FLV.** Each audio job reads the tags of its range, which it finds by interpolation, and repairs a changed format as in other containers. It leaves damage and jitter to ffmpeg.

**Fix for the sample rate.** It is inferred from timestamps. Their plain distance does not show it: a stream copy keeps only the first timestamp of each PES packet, derives the others from the
declared rate, and raises those that would fall. So the search takes the frames that do not follow by the declared step. A run has another rate if at least four of those, over 0.5 s,
fit it within 1.05 ms, and all its frames parse with that rate's bands. Those frames get exact times and ADTS headers, and are never copied. A mean rate was rejected:
a loss of 8% of the frames of 48 kHz has the mean of 44.1 kHz, and the same bands.

**Cost.** An audio job of FLV reads its range twice, and searches for it with a few reads. Other containers search only beside a discontinuity. Segments that are already stored stay.

**Left.** A passage under 0.5 s, and a file in which all timestamps follow the declared rate, as after a copy of raw ADTS. Such a file lacks the information: 44.1 and 48 kHz share their syntax.
A loss of exactly every third frame would pass for 32 kHz.

**Tests.** `TestAACPlaysAfterAChangeThatItsConfigurationOmits`, `TestAACAtAnotherSampleRateIsNotCopied`.
