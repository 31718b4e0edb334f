# A large live Matroska recording that was joined with a short one lost its duration or its times

**Found by** an independent tester (a model) of clients and formats.

**Symptom.** `cat` of 594 s and 6 s, 75 MB in all, gave a title of 6 s. In the other order, each position showed a later time.

**Cause.** Above 64 MiB, a search for joins needed a fall of over 60 s between 32 evenly spaced clusters. They included neither end of the file.

**Fix.** The samples start at the first cluster, are at most half of their offset apart, and end with the last clusters. A fall of 2 s suffices,
and so does an EBML header in the first 6 MiB. The review compares the passages.

**Cost.** The probe of such a file reads 6 MiB and up to about 25 clusters more. Not measured. A first part of over 6 MiB can still be missed if it is
under 1/16 of the file, and has over twice the bit rate of the second.

**Test.** TestLargeLiveRecordingJoinedWithAShortOne.

**Open.** A first part of 4 s before one of 200 s gives a title of 200 s. No fix was tried: denser samples only move the limit, and a search of every byte reads each
ordinary live recording whole. `TestLargeLiveRecordingAfterAShortOneWithAHigherBitrate` is expected to fail.
