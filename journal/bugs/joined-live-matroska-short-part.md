# A large live Matroska recording that was joined with a short one lost its duration or its times

**Found by** an independent tester (a model) of clients and formats.

**Symptom.** `cat` of 594 s and 6 s, 75 MB in all, gave a title of 6 s. In the other order, each position showed a later time.

**Cause.** Above 64 MiB, a search for joins needed a fall of over 60 s between 32 evenly spaced clusters. They included neither end of the file.

**Fix.** The samples start at the first cluster, are at most half of their offset apart, and end with the last clusters. A fall of 2 s suffices,
and so does an EBML header in the first 6 MiB. The review compares the passages.

**Cost.** The probe of such a file reads 6 MiB and up to about 25 clusters more. Not measured.

**Test.** TestLargeLiveRecordingJoinedWithAShortOne.

**A first part with a high bit rate.** One of 4 s and over 6 MiB before one of 200 s gave a title of 200 s, because the second had passed 4 s at the next sample.
The probe now searches for an EBML header between two samples if, at the mean bit rate, those bytes last as long as all before them. It does so only in the first
64 MiB, so it reads no more than for a small file. `TestLargeLiveRecordingAfterAShortOneWithAHigherBitrate` shows it.

**That failed too.** It missed a join after 64 MiB, and a second part whose timestamps start late or whose start has a low bit rate. No sample can exclude a join.

**Final fix.** The probe reads a live or truncated recording whole, with the [index pass's scanner](../index-pass.md), and the sampling is deleted. The first play of such a
title waits for that read: 7 s for 2 GB of GCM chunks at 80 MB/s for each request. `TestLargeLiveRecordingWhoseTimestampsStartAfterThoseOfAShortOne` shows it.

**Later,** that read got [a wider window](../plain-use-seeks.md#live-matroska): 3.2 instead of 7.1 s for 1.5 GB, on a fast link. `TestAnUrgentPassLoadsMorePiecesAtOnce` covers it.
