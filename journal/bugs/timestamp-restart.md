# Joined recordings lost a part, and mixed the rest

**Found by** an independent tester (a model) of media formats.

**Symptom.** Chained Ogg lacked segments. FLV after a reconnect, and joined MP4, Matroska and WebM, played one part, or frames of the other.

**Cause.** Only MPEG streams were checked for jumps. Elsewhere the highest timestamp was the end.

**Fix.** The probe splits such a source into passages: byte ranges that form a file of their own, each with its own description and index. They play
one after the other, and can differ in codec, size, rate and tracks. A video job continues in the next passage at the exact frame, and an audio job
mixes those that it touches. Passages start at a new Ogg link, EBML header or MP4 file, in live Matroska at falling timestamps, and in FLV at falling timestamps or another codec
configuration, which a seek used to miss. Fragments of one MP4 file whose decode time falls are moved in the index. The review supersedes every title
that has passages.

**Cost.** A joined title has no original. Its probe runs once for each passage, and more than 1,024 byte ranges are refused. The probe reads all of an
Ogg or live Matroska file up to 64 MiB, and 32 samples of a larger one. It reads all of an FLV file, unless that is larger and has an index. Ordinary
MP4 and Matroska need no further read. Times were not measured.

**Tests.** TestJoinedRecordingsPlayInOrder (18 inputs), TestPassagesKeepTheirShapeAndTheirTracks, TestUnplayablePassageIsNamed,
TestReviewFindsJoinedRecordings.
