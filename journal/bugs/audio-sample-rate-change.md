# Sound was missing or chopped after a change of the sample rate

**Found by** an independent tester (a model) of clients and connectors.

**Symptom.** MP2 and MP3 were silent from a rise of the rate to the end of the job. AAC in MPEG-TS or ADTS was chopped for the rest of the title.

**Cause.** ffmpeg 5.1 labels the first MPEG audio frame at the new rate with the old one, but counts its timestamp at the new one, which looked like a
gap. The demuxers time AAC frames without a timestamp of their own by the first rate.

**Fix.** A filter recognizes a timestamp that is off by the ratio of two MPEG audio rates. AAC in MPEG-TS is read with `+nofillin`, so that decoded
samples are counted between PES headers. An ADTS file is split into passages by rate (see timestamp-restart.md). The review samples the rate of
AAC in MPEG-TS at four positions, and its check for silence finds the rest.

Ignoring every single jump was rejected: it would play the first frame after a real gap at the start of that gap.

**Cost.** The probe of an ADTS file reads it once more. Not measured.

**Tests.** TestAudioFollowsAChangeOfTheSampleRate (seven inputs), TestReviewFindsIgnoredFormats.
